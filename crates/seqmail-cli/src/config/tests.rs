use super::*;

#[derive(Debug, PartialEq, Deserialize)]
struct Parameters {
    step_count: u64,
    model: Option<Model>,
}

#[derive(Debug, PartialEq, Deserialize)]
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
    extras = {a = 1, b.c = 2027-01-01}\nseed = 'ff'\ndevice = 'gpu0'\n";

#[expect(dead_code, reason = "only the keys that the types read matter")]
fn find_buffered_error(text: &str) -> Option<String> {
    fn parse_seed<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let text = String::deserialize(deserializer).expect("seed must be a string");
        u64::from_str_radix(&text, 16).map_err(serde::de::Error::custom)
    }
    #[derive(Deserialize)]
    struct DeviceName(std::ffi::CString);
    #[derive(Deserialize)]
    #[serde(tag = "kind")]
    enum Optimizer {
        Sgd { momentum: Option<f64> },
    }
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Bounds {
        Closed { low: u64, high: u64 },
        Open { low: u64 },
    }
    #[derive(Deserialize)]
    struct Label(String);
    #[derive(Deserialize)]
    struct Extras {
        #[serde(flatten)]
        values: toml::Table,
    }
    #[derive(Deserialize)]
    struct Inner {
        label: Option<Label>,
        date: Option<toml::value::Datetime>,
        json: Option<serde_json::Value>,
    }
    #[derive(Deserialize)]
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

/// An expected failure: serde buffers these tables, so `serde_ignored` sees every key as read.
#[test]
#[should_panic(expected = "the unknown key is accepted")]
fn unknown_key_in_a_buffered_table_is_refused() {
    for (key, path) in [("label", ""), ("momentum", "optimizers.0."), ("high", "bounds.")] {
        let error = find_buffered_error(&BUFFERED_PARAMETERS.replace(key, "typo"));
        let expected = format!("unknown key `{path}typo` in [application]");
        assert_eq!(error.expect("the unknown key is accepted"), expected);
    }
}
