use toml::value::Datetime;

use super::*;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Parameters {
    step_count: u64,
    model: Option<Model>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Model {
    rate: f64,
}

#[test]
fn every_section_is_applied() {
    let text = "\u{feff}[limits]\r\nactor_backlog_bytes = \"1 MiB\"\r\npart_bytes = 4096\r\n\
                [timeouts]\r\nfailure = 1.5\r\nidle_pair = \"2min\"\r\noverload = \"never\"\r\n\
                [launch]\r\nports = \"7000-7009\"\r\nnodes_per_machine = 2\r\n\
                [application]\r\nstep_count = 7\r\nmodel.rate = 0.5\r\n";
    let config = Config::parse(text).unwrap();
    let NodeOptions { limits, timeouts, .. } = config.build_node_options("data".into()).unwrap();
    assert_eq!((limits.actor_backlog_bytes, limits.part_bytes), (1 << 20, 4096));
    assert_eq!((timeouts.failure.as_millis(), timeouts.idle_pair.as_secs()), (1500, 120));
    assert_eq!(timeouts.overload, Duration::MAX);
    assert_eq!(config.get_launch_settings().get_ports(), Some(7000..=7009));
    assert_eq!(config.get_launch_settings().nodes_per_machine.get(), 2);
    let expected = Parameters { step_count: 7, model: Some(Model { rate: 0.5 }) };
    assert_eq!(config.parse_parameters::<Parameters>().unwrap(), expected);
}

#[test]
fn stored_configuration_with_removed_settings_loads() {
    let text = "launch.verify_input = true\n[limits]\nmin_route_length = 8\n\
                Batching-Messages-Per-Second = 1000\npart_bytes = 4096";
    let options = Config::parse(text).unwrap().build_node_options("data".into()).unwrap();
    assert_eq!(options.limits.part_bytes, 4096);
}

#[test]
fn errors_name_the_key_and_the_value() {
    for (text, expected) in [
        ("[limit]", "unknown field `limit`"),
        ("step_count = 1", "unknown field `step_count`"),
        ("[launch]\ninterfase = \"ib0\"", "unknown field `interfase`"),
        ("[limits]\npart_byte = 1", "unknown limit \"part_byte\""),
        ("[timeouts]\nfailur = 1", "unknown timeout \"failur\""),
        ("[limits]\npart_bytes = \"1GiB\"", "limits.part_bytes 1073741824"),
        ("[limits]\npart_bytes = -1", "not \"-1\""),
        ("[timeouts]\nfailure = \"never\"", "timeouts.failure"),
        ("[timeouts]\nfailure = \"1us\"", "at least 1ms"),
        ("[timeouts]\nfailure = \"soon\"", "not \"soon\""),
        ("[launch]\nstart_timeout = 0", "positive duration"),
        ("[launch]\nnodes_per_machine = 0", "nodes_per_machine"),
        ("[launch]\nports = \"9-1\"", "range of ports"),
    ] {
        let error = format!("{:#}", Config::parse(text).unwrap_err());
        assert!(error.contains(expected), "{text}: {error}");
    }
}

#[test]
fn application_errors_name_the_key() {
    for (text, expected) in [
        ("step_cont = 1", "unknown key `step_cont`"),
        ("step_count = 1\nmodel = { rate = 1.0, rat = 2 }", "rat` in [application]"),
        ("step_count = \"many\"", "step_count"),
        ("", "missing field `step_count`"),
    ] {
        let config = Config::parse(&format!("[application]\n{text}")).unwrap();
        let error = config.parse_parameters::<Parameters>().unwrap_err().to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
}

const BUFFERED_PARAMETERS: &str = "label = 'a'\ndate = 2027-01-01\njson.a = [{b = 1}]\nrate = 0.5\n\
    optimizers = [{kind = 'Sgd', momentum = 1}]\nbounds = {low = 1, high = 2}\n\
    extras = {a = 1, b.c = 2027-01-01}\nseed = 'ffffffffffffffff'\ndevice = 'gpu0'\n";

fn find_buffered_error(text: &str) -> Option<String> {
    fn parse_seed<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let text = String::deserialize(deserializer).expect("seed must be a string");
        u64::from_str_radix(&text, 16).map_err(serde::de::Error::custom)
    }
    #[derive(Serialize, Deserialize)]
    struct DeviceName(std::ffi::CString);
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Optimizer {
        Sgd { momentum: Option<f64> },
    }
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Bounds {
        Closed { low: u64, high: u64 },
        Open { low: u64 },
    }
    #[derive(Serialize, Deserialize)]
    struct Label(String);
    #[derive(Serialize, Deserialize)]
    struct Extras {
        #[serde(flatten)]
        values: toml::Table,
    }
    #[derive(Serialize, Deserialize)]
    struct Inner {
        label: Option<Label>,
        date: Option<Datetime>,
        json: Option<serde_json::Value>,
    }
    #[derive(Serialize, Deserialize)]
    struct Outer {
        #[serde(flatten)]
        inner: Inner,
        #[serde(flatten)]
        model: Option<Model>,
        optimizers: Option<Vec<Optimizer>>,
        bounds: Option<Bounds>,
        extras: Option<Extras>,
        #[serde(deserialize_with = "parse_seed")]
        seed: u64,
        device: DeviceName,
    }
    let config = Config::parse(&format!("[application]\n{text}")).unwrap();
    config.parse_parameters::<Outer>().err().map(|error| error.to_string())
}

#[test]
fn valid_parameters_of_buffered_and_custom_types_are_accepted() {
    assert_eq!(find_buffered_error(BUFFERED_PARAMETERS), None);
}

#[test]
fn date_gets_the_type_of_its_buffered_field() {
    #[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Name(String);
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Rule {
        Oja,
        Hebb { rate: f64 },
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Limit {
        Count(u64),
        Date(Datetime),
        Text(String),
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Treatment {
        end: Datetime,
        label: String,
        start: Option<Datetime>,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Study {
        dates: Vec<Datetime>,
        limits: Vec<Limit>,
        name: String,
        rules: BTreeMap<Name, Rule>,
        #[serde(flatten)]
        treatment: Option<Treatment>,
    }
    let date: Datetime = "2027-01-01".parse().unwrap();
    let text = format!(
        "[application]\ndates = [{}]\nlimits = [1, {date}, '{date}']\nname = '{date}'\n\
         rules = {{a = 'Oja', b.Hebb.rate = 1}}\nend = {date}\nlabel = '{date}'\nstart = {date}",
        format!("{date},").repeat(200)
    );
    let study: Study = Config::parse(&text).unwrap().parse_parameters().unwrap();
    let expected = Treatment { end: date, label: date.to_string(), start: Some(date) };
    assert_eq!(study.treatment, Some(expected));
    assert_eq!(study.limits, [Limit::Count(1), Limit::Date(date), Limit::Text(date.to_string())]);
    assert_eq!((study.dates, study.name), (vec![date; 200], date.to_string()));
    assert!(study.rules.into_values().eq([Rule::Oja, Rule::Hebb { rate: 1.0 }]));

    // A flattened `Option` discards the error of a date in its text field.
    for (key, expected) in [("name", "`name`"), ("label", "unknown key `end`")] {
        let text = text.replace(&format!("{key} = '{date}'"), &format!("{key} = {date}"));
        let error = Config::parse(&text).unwrap().parse_parameters::<Study>().unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn flattened_option_keeps_a_long_list_of_dates() {
    #[derive(Serialize, Deserialize)]
    struct Schedule {
        dates: Vec<Datetime>,
    }
    #[derive(Serialize, Deserialize)]
    struct Study {
        #[serde(flatten)]
        schedule: Option<Schedule>,
    }
    let text = format!("application.dates = [{}]", "2027-01-01,".repeat(1000));
    let study: Study = Config::parse(&text).unwrap().parse_parameters().unwrap();
    assert_eq!(study.schedule.map(|schedule| schedule.dates.len()), Some(1000));
}

fn assert_misspelled_key_is_refused(key: &str, path: &str) {
    let error = find_buffered_error(&BUFFERED_PARAMETERS.replace(key, "typo"));
    let expected = format!("unknown key `{path}typo` in [application]");
    let error = error.expect("the unknown key is accepted");
    assert!(error.starts_with(&expected), "{error}");
}

#[test]
fn unknown_key_in_a_buffered_table_is_refused() {
    assert_misspelled_key_is_refused("label", "");
}

#[test]
fn unknown_key_in_a_tagged_enum_is_refused() {
    assert_misspelled_key_is_refused("momentum", "optimizers.0.");
}

#[test]
fn unknown_key_in_an_untagged_enum_is_refused() {
    assert_misspelled_key_is_refused("high", "bounds.");
}

#[test]
fn array_must_fit_its_struct_and_a_number_its_type() {
    use std::ops::Range;
    #[derive(Debug, Serialize, Deserialize)]
    struct Study {
        steps: Option<Range<u32>>,
        area: Option<Range<Range<u32>>>,
        rate: Option<f32>,
    }
    let parse = |text: &str| {
        Config::parse(&format!("[application]\n{text}")).unwrap().parse_parameters::<Study>()
    };
    let study = parse("steps = [0, 100]\nrate = inf").unwrap();
    assert_eq!((study.steps, study.rate), (Some(0..100), Some(f32::INFINITY)));
    for (text, expected) in [
        ("steps = [0, 100, 5]", "the array `steps`"),
        ("area = [[0, 1], [0, 100, 5]]", "the array `area`"),
        ("rate = 1e40", "the number `rate`"),
    ] {
        let error = parse(text).unwrap_err().to_string();
        assert!(error.contains(expected), "{text}: {error}");
    }
}

#[test]
fn input_that_the_serialized_value_lacks_is_refused() {
    #[derive(Debug, Serialize, Deserialize)]
    struct Study {
        #[serde(alias = "lr")]
        rate: Option<f64>,
        shape: Option<(u8, u8)>,
        #[serde(flatten)]
        model: Option<Schedule>,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Schedule {
        step_count: u64,
    }
    for (text, key) in
        [("lr = 1.0", "lr"), ("shape = [1, 2, 3]", "shape"), ("step_count = -1", "step_count")]
    {
        let config = Config::parse(&format!("[application]\n{text}")).unwrap();
        let error = config.parse_parameters::<Study>().unwrap_err().to_string();
        assert!(error.contains(&format!("`{key}")), "{text}: {error}");
    }
}

#[test]
fn misspelled_key_of_on_fork_is_an_error() {
    #[derive(Debug, Serialize, Deserialize)]
    struct Parameters {
        count: u32,
        rate: Option<f64>,
    }
    let parse = |key: &str| {
        let config = Config::parse("application.count = 1").unwrap();
        config.with_fork_keys(&[key.to_owned()]).parse_parameters::<Parameters>()
    };
    parse("rate").unwrap();
    assert!(parse("rat").unwrap_err().to_string().contains("on_fork names the key `rat`"));
}
