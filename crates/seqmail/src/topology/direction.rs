//! What the names of columns say about the direction of edges, in files and data frames alike.

/// The words that give a column's direction, as in `FromNodeId` or `sender_id`.
const SOURCE_WORDS: &[&str] =
    &["source", "src", "from", "sender", "sending", "pre", "presynaptic", "origin"];
const TARGET_WORDS: &[&str] = &[
    "target",
    "tgt",
    "dst",
    "dest",
    "destination",
    "to",
    "receiver",
    "receiving",
    "recipient",
    "post",
    "postsynaptic",
    "sink",
];
/// The other words in the name of a column of keys, as in `pre_pt_root_id`.
const KEY_WORDS: &[&str] =
    &["id", "key", "index", "idx", "node", "actor", "module", "neuron", "root", "pt", "body"];
const COLUMN_WORDS: &[&str] = &["column", "columns", "col", "cols"];
const POSITION_WORDS: &[&str] =
    &["first", "second", "third", "last", "left", "right", "field", "st", "nd", "rd"];
const MAX_KEY_NAME_BYTES: usize = 64;
/// Names that only count the columns. `i,j` is not among them: in a weight matrix, `j` is the source.
const ORDINALS: [[&str; 2]; 4] = [["0", "1"], ["1", "2"], ["a", "b"], ["u", "v"]];

/// Returns the indexes of the source and the target among the `names` of the two key columns, or
/// `None` if the direction is not certain.
pub fn find_direction(names: [&str; 2]) -> Option<[usize; 2]> {
    let [first, second] = names;
    let is_ordinal = names == ["", ""]
        || find_differing_words(first, second)
            .is_some_and(|words| ORDINALS.iter().any(|ordinals| words == *ordinals));
    let is_in_order = (is_ordinal && !has_direction_word(first))
        || (is_key_name(first, SOURCE_WORDS) && !has_direction_word(second))
        || (is_key_name(second, TARGET_WORDS) && !has_direction_word(first));
    find_directed_columns(&names).or(is_in_order.then_some([0, 1]))
}

/// Like `find_named_columns`, but also for adjacent names that differ only in their direction, such
/// as `pre_root_id,post_root_id`. Those need not hold the keys: `source_layer,target_layer`.
pub fn find_directed_columns(names: &[impl AsRef<str>]) -> Option<[usize; 2]> {
    let mut pairs = (1..names.len()).flat_map(|index| [[index - 1, index], [index, index - 1]]);
    find_named_columns(names).or_else(|| {
        pairs.find(|&[source, target]| {
            find_differing_words(names[source].as_ref(), names[target].as_ref()).is_some_and(
                |[source, target]| {
                    is_among(&source, SOURCE_WORDS) && is_among(&target, TARGET_WORDS)
                },
            )
        })
    })
}

/// `None` unless exactly one name means the source's key and one the target's.
pub fn find_named_columns(names: &[impl AsRef<str>]) -> Option<[usize; 2]> {
    let find = |words| {
        let mut columns =
            (0..names.len()).filter(|column| is_key_name(names[*column].as_ref(), words));
        columns.next().filter(|_| columns.next().is_none())
    };
    Some([find(SOURCE_WORDS)?, find(TARGET_WORDS)?])
}

/// Whether `comment` may say which column is which. An attribution such as `Source: FlyWire` does not.
/// Nor does `cortical column 1` beside a header that names the source and the target.
pub fn may_describe_columns(comment: &str, has_directed_header: bool) -> bool {
    let tokens = comment.split_whitespace().filter(|token| !is_file_path(token));
    let comment = &tokens.collect::<Vec<_>>().join(" ");
    let words = split_words(comment);
    let has_word = |names: &[&str]| words.iter().any(|word| is_among(word, names));
    let is_position = |word: &String| {
        is_among(word, POSITION_WORDS) || (word.len() == 1 && word.parse::<u8>().is_ok())
    };
    let is_attribution = comment.split_once(':').is_some_and(|(label, text)| {
        let is_source = split_words(label).last().is_some_and(|word| word == "source")
            && split_words(text).first().is_some_and(|word| !is_position(word));
        // As in `target degree: 25`. A small integer may be a column's index.
        let is_quantity = (text.trim().parse::<f64>())
            .is_ok_and(|number| number.abs() >= 10.0 || number.fract() != 0.0);
        (is_source || is_quantity) && !has_word(POSITION_WORDS)
    });
    let is_label = has_directed_header
        && matches!(&words[..], [_, noun, number] if noun == "column" && number.parse::<u64>().is_ok());
    // As in "from right to left" and "edges point to the first id".
    let has_positional_direction = has_word(POSITION_WORDS)
        && ((has_word(&["from"]) && has_word(&["to"]))
            || (has_word(&["from", "to"]) && has_word(&["id", "node", "key", "field"])));
    (has_word(COLUMN_WORDS) && !is_label)
        || has_positional_direction
        || list_directions(comment).len() > usize::from(is_attribution)
}

/// As in `src/make_graph.py`, and unlike `target/source` or `dst/src/weight.tsv`.
fn is_file_path(token: &str) -> bool {
    let directions = list_directions(token);
    if directions.contains(&true) && directions.contains(&false) {
        return false;
    }
    let extension = token.rsplit_once('/').and_then(|(_, name)| name.rsplit_once('.'));
    extension.is_some_and(|(_, extension)| {
        extension.starts_with(char::is_alphabetic) && !is_among(extension, KEY_WORDS)
    })
}

/// Returns true for each word of `text` that may mean the source, and false for the target.
pub fn list_directions(text: &str) -> Vec<bool> {
    let words = split_words(text);
    let is_preposition = |word: &str| is_among(word, &["to", "from"]);
    // "Converted to CSV from MATLAB" names no column, unlike "to, from" and "ToNodeId".
    let is_prose = |index: usize| {
        is_preposition(&words[index])
            && !words[..index].last().is_some_and(|previous| is_preposition(previous))
            && (words.get(index + 1))
                .is_some_and(|next| !is_preposition(next) && !is_among(next, KEY_WORDS))
    };
    let find_word_direction = |word: &str| {
        let stems = ["", "s", "syn", "synapse", "synapses"].map(|suffix| word.strip_suffix(suffix));
        let is_name = |names| stems.iter().flatten().any(|stem| is_key_name(stem, names));
        is_name(SOURCE_WORDS).then_some(true).or(is_name(TARGET_WORDS).then_some(false))
    };
    let indexes = (0..words.len()).filter(|index| !is_prose(*index));
    indexes.filter_map(|index| find_word_direction(&words[index])).collect()
}

pub fn has_direction_word(name: &str) -> bool {
    split_words(name)
        .iter()
        .any(|word| is_among(word, SOURCE_WORDS) || is_among(word, TARGET_WORDS))
}

pub fn normalize_name(name: &str) -> String {
    name.chars().filter(|character| character.is_alphanumeric()).collect::<String>().to_lowercase()
}

/// Whether `name` consists of one of `direction_words` and any key words, with or without separators.
fn is_key_name(name: &str, direction_words: &[&str]) -> bool {
    fn has_only_words(text: &str, direction_words: &[&str]) -> bool {
        let has_rest = |words: &[&str], rest_words| {
            let mut rests = words.iter().filter_map(|word| text.strip_prefix(word));
            rests.any(|rest| has_only_words(rest, rest_words))
        };
        (text.is_empty() && direction_words.is_empty())
            || has_rest(direction_words, &[])
            || has_rest(KEY_WORDS, direction_words)
    }
    name.len() <= MAX_KEY_NAME_BYTES && has_only_words(&normalize_name(name), direction_words)
}

fn is_among(word: &str, words: &[&str]) -> bool {
    words.contains(&word)
}

/// `None` unless the names differ in exactly one word.
fn find_differing_words(first: &str, second: &str) -> Option<[String; 2]> {
    let (first, second) = (split_words(first), split_words(second));
    let has_equal_length = first.len() == second.len();
    let mut differences = first.into_iter().zip(second).filter(|(first, second)| first != second);
    differences.next().filter(|_| has_equal_length && differences.next().is_none()).map(Into::into)
}

/// `preRootId2` and `pre_root_id_2` both give `pre`, `root`, `id` and `2`.
fn split_words(name: &str) -> Vec<String> {
    let characters: Vec<char> = name.chars().collect();
    let words = characters.chunk_by(|previous, next| {
        (previous.is_alphabetic() && next.is_lowercase())
            || (previous.is_uppercase() && next.is_uppercase())
            || (previous.is_numeric() && next.is_numeric())
    });
    let words = words.filter(|word| word[0].is_alphanumeric());
    words.map(|word| String::from_iter(word).to_lowercase()).collect()
}
