//! The names of actor types, and addresses as text.

use std::any::type_name;

use seqmail_core::id::{CLIENT_GROUP, GroupId};

use crate::{Actor, ActorId, App, Placement};

/// Describes one actor type of an application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupInfo {
    pub id: GroupId,
    /// For people and the command line. It is not stored, so it may change.
    pub name: String,
    pub placement: Placement,
    /// The groups whose messages are votes. Empty unless the type is registered as a step actor.
    pub voter_groups: Vec<GroupId>,
}

/// Text that does not name an actor or an actor type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("invalid address {0:?}: expected NAME/KEY or GROUP/KEY, with a key from 0 to 2^64 - 1")]
    Syntax(String),
    #[error("no actor type is named {name:?}; the application has {known}")]
    UnknownName { name: String, known: String },
    #[error("several actor types are named {name:?}; use a group number: {known}")]
    AmbiguousName { name: String, known: String },
}

impl GroupInfo {
    /// Describes `A` as [`App::register`] adds it.
    pub fn of<A: Actor>() -> Self {
        let name = A::NAME.map_or_else(|| remove_module_paths(type_name::<A>()), str::to_owned);
        Self { id: A::GROUP, name, placement: A::PLACEMENT, voter_groups: Vec::new() }
    }
}

impl App {
    /// Returns the actor type with the number or name `text`. Letter case matters only between
    /// names that differ in nothing else.
    pub fn find_group(&self, text: &str) -> Result<&GroupInfo, AddressError> {
        let name = text.trim();
        if let Some(info) = name.parse().ok().and_then(|id| self.get_group(id)) {
            return Ok(info);
        }
        let mut matches: Vec<_> =
            self.get_groups().filter(|info| info.name.eq_ignore_ascii_case(name)).collect();
        if matches.iter().any(|info| info.name == name) {
            matches.retain(|info| info.name == name);
        }
        let name = name.to_owned();
        match matches[..] {
            [info] => Ok(info),
            [] => Err(AddressError::UnknownName { name, known: list_groups(self.get_groups()) }),
            _ => Err(AddressError::AmbiguousName { name, known: list_groups(matches) }),
        }
    }

    /// Parses `NAME/KEY` or `GROUP/KEY`. A group number need not be registered, so that any program
    /// can administer any cluster.
    pub fn parse_address(&self, text: &str) -> Result<ActorId, AddressError> {
        let parts = text.rsplit_once('/').and_then(|(group, key)| {
            Some((group.trim(), key.trim().parse().ok()?)).filter(|_| !group.trim().is_empty())
        });
        let (group, key) = parts.ok_or_else(|| AddressError::Syntax(text.to_owned()))?;
        let group = group.parse().or_else(|_| self.find_group(group).map(|info| info.id))?;
        Ok(ActorId { group, key })
    }

    /// Returns `NAME/KEY`, or `GROUP/KEY` where [`App::parse_address`] could not read that back.
    pub fn format_address(&self, actor: ActorId) -> String {
        let info = self.get_group(actor.group).filter(|info| {
            actor.group != CLIENT_GROUP && self.find_group(&info.name).ok() == Some(info)
        });
        info.map_or_else(|| actor.to_string(), |info| format!("{}/{}", info.name, actor.key))
    }
}

fn list_groups<'a>(groups: impl IntoIterator<Item = &'a GroupInfo>) -> String {
    let entries: Vec<_> =
        groups.into_iter().map(|info| format!("{} ({})", info.name, info.id)).collect();
    if entries.is_empty() { "none".to_owned() } else { entries.join(", ") }
}

/// Turns `a::B<c::D>` into `B<D>`.
pub(crate) fn remove_module_paths(type_name: &str) -> String {
    let is_delimiter = |character: char| !character.is_alphanumeric() && !"_:".contains(character);
    type_name.split_inclusive(is_delimiter).filter_map(|path| path.rsplit("::").next()).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Serialize};
    use serde_json::json;

    use super::*;
    use crate::state::StateSaver;
    use crate::{Context, TrackedBuffer};

    #[derive(Default, Serialize, Deserialize)]
    struct Sensor<const GROUP: u16> {
        readings: BTreeMap<ActorId, f64>,
        weights: TrackedBuffer<u16>,
    }

    impl<const GROUP: u16> Actor for Sensor<GROUP> {
        const GROUP: u16 = GROUP;
        const NAME: Option<&str> = if GROUP > 1 { Some("Twin") } else { None };
        type Message = ();

        fn create(_: u64) -> Self {
            Self::default()
        }

        fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {}
    }

    fn build_app() -> App {
        App::new("test", 1).register::<Sensor<1>>().register::<Sensor<2>>().register::<Sensor<3>>()
    }

    #[test]
    fn addresses_round_trip_by_name_or_number() {
        let app = build_app();
        for (text, group) in [("Sensor<1>/7", 1), ("2/7", 2), ("0/7", 0), ("9/7", 9)] {
            assert_eq!(app.parse_address(text), Ok(ActorId { group, key: 7 }));
            assert_eq!(app.format_address(ActorId { group, key: 7 }), text);
        }
        assert_eq!(app.parse_address(" sensor<1> / 7 "), Ok(ActorId { group: 1, key: 7 }));
    }

    #[test]
    fn bad_addresses_name_the_cause() {
        let get_error = |text| build_app().parse_address(text).unwrap_err().to_string();
        for text in ["7", "/7", "1/", "1/-1"] {
            assert!(get_error(text).contains("expected NAME/KEY"), "{text}");
        }
        assert!(get_error("Other/1").ends_with("has Sensor<1> (1), Twin (2), Twin (3)"));
        assert!(get_error("Twin/1").ends_with("use a group number: Twin (2), Twin (3)"));
    }

    #[test]
    fn module_paths_are_removed_from_names() {
        assert_eq!(remove_module_paths("a::b::C<d::E, (f::G, u8)>"), "C<E, (G, u8)>");
    }

    #[test]
    fn serde_state_renders_with_any_map_key_and_number() {
        let actor = ActorId { group: 1, key: 7 };
        let readings = [(actor, f64::NEG_INFINITY)].into();
        let state = Sensor::<1> { readings, weights: vec![3, 4].into() };
        let mut bytes = Vec::new();
        StateSaver::default().save_state(&state, true, &mut bytes).unwrap();
        let expected =
            json!({"readings": {r#"{"group":1,"key":7}"#: "-Infinity"}, "weights": [3, 4]});
        assert_eq!(build_app().render_state(actor, &bytes), Ok(expected));
    }
}
