//! Turns the records of a cut into rows: one for each actor, and one for each stored output.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use rustc_hash::FxHashMap;
use seqmail_core::checkpoint::{ActorRecord, Delivery, Record};
use seqmail_core::id::{CLIENT_GROUP, GroupId};
use serde_json::{Value, json};

use super::recording::Recording;
use super::shape::ScalarType;
use super::table::{RowLocation, Spool, Table, check_depth};
use super::{ExportedTable, LostOutput, TableKind};
use crate::reply::split_reply;
use crate::{ActorId, App, CodecError, Received, Recorder};

const STATE_COLUMNS: &[(&str, ScalarType)] = &[("actor_key", ScalarType::Unsigned)];
const OUTPUT_COLUMNS: &[(&str, ScalarType)] = &[
    ("output_number", ScalarType::Signed),
    ("sender_type", ScalarType::Text),
    ("sender_key", ScalarType::Unsigned),
];

pub(super) struct Collector<'a> {
    app: &'a App,
    spool: Spool,
    /// Each row with its actor's key.
    states: BTreeMap<GroupId, (TableBuilder, Vec<(u64, RowLocation)>)>,
    outputs: BTreeMap<ActorId, Inbox>,
}

/// A table whose summary lacks only its path and its number of rows.
pub(super) struct TableBuilder {
    pub table: Table,
    pub summary: ExportedTable,
}

/// The messages to one named client.
struct Inbox {
    builder: TableBuilder,
    /// The number of the last acknowledged or parked message.
    last_number: u64,
    /// For each sender, the sequence number of its last acknowledged or parked message.
    last_sequences: FxHashMap<ActorId, u64>,
    parked: Vec<RowLocation>,
    /// By sender and sequence number. Some may also be parked or acknowledged.
    sent: BTreeMap<(ActorId, u64), RowLocation>,
}

impl<'a> Collector<'a> {
    pub fn new(app: &'a App, directory: &Path) -> io::Result<Self> {
        let spool = Spool::create(directory)?;
        // A recorder without rows gets a file too.
        let create_inbox = |recorder: &Recorder| {
            let mut inbox = Inbox::new(app, recorder.get_client());
            inbox.builder =
                TableBuilder::new(TableKind::Recording, recorder.get_name().into(), &[]);
            (recorder.get_client(), inbox)
        };
        let outputs = app.get_recorders().map(create_inbox).collect();
        Ok(Self { app, spool, states: BTreeMap::new(), outputs })
    }

    /// Takes the cut's records in order.
    pub fn add_record(&mut self, record: &Record) -> io::Result<()> {
        match record {
            Record::Actor(actor) if actor.id.group == CLIENT_GROUP => self.add_client(actor),
            Record::Actor(actor) => self.add_state(actor)?,
            Record::Sent { sender, payload, .. } | Record::Parked { sender, payload, .. } => {
                let is_parked = matches!(record, Record::Parked { .. });
                for delivery in record.get_deliveries() {
                    if delivery.recipient.group == CLIENT_GROUP {
                        self.add_output(*sender, payload, delivery, is_parked)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Inserts the outputs that `client` has acknowledged. Call it after the last record.
    pub fn add_acknowledged(
        &mut self,
        client: ActorId,
        mut outputs: impl Iterator<Item = io::Result<Received>>,
    ) -> io::Result<()> {
        let Some(inbox) = self.outputs.get_mut(&client) else { return Ok(()) };
        let mut rows = Vec::new();
        for number in 1..=std::mem::take(&mut inbox.builder.summary.acknowledged_count) {
            let output = match outputs.next() {
                Some(Err(error)) if error.get_ref().is_some_and(|it| it.is::<LostOutput>()) => {
                    inbox.builder.summary.acknowledged_count += 1;
                    continue;
                }
                result => result.transpose()?.filter(|output| output.number == number),
            };
            let Received { sender, payload, .. } = output
                .ok_or_else(|| io::Error::other(format!("stored_outputs lacks output {number}")))?;
            let (app, spool) = (self.app, &mut self.spool);
            rows.push(inbox.add_row(app, Some(number), [sender, client], &payload, spool)?);
        }
        inbox.parked.splice(..0, rows);
        Ok(())
    }

    /// Returns each table with its rows, in order.
    pub fn finish(self) -> (Spool, Vec<(TableBuilder, Vec<RowLocation>)>) {
        let states = self.states.into_values().map(|(builder, mut rows)| {
            rows.sort_unstable_by_key(|(key, _)| *key);
            (builder, rows.into_iter().map(|(_, location)| location).collect())
        });
        let outputs = self.outputs.into_values().map(|mut inbox| {
            inbox
                .sent
                .retain(|(sender, sequence), _| inbox.last_sequences.get(sender) < Some(sequence));
            inbox.parked.extend(inbox.sent.into_values());
            (inbox.builder, inbox.parked)
        });
        let outputs = outputs.filter(|(builder, rows)| !rows.is_empty() || builder.is_recording());
        (self.spool, states.chain(outputs).collect())
    }

    fn add_state(&mut self, actor: &ActorRecord) -> io::Result<()> {
        let Some(state) = &actor.state else { return Ok(()) };
        let (builder, rows) = self.states.entry(actor.id.group).or_insert_with(|| {
            let name = get_type_name(self.app, actor.id.group);
            (TableBuilder::new(TableKind::States, name, STATE_COLUMNS), Vec::new())
        });
        let value = builder.choose_value(self.app.render_exact_state(actor.id, state), state);
        let key = actor.id.key;
        rows.push((key, builder.table.add_row(&[key.into()], &value, &mut self.spool)?));
        Ok(())
    }

    fn add_client(&mut self, client: &ActorRecord) {
        let inbox =
            self.outputs.entry(client.id).or_insert_with(|| Inbox::new(self.app, client.id));
        inbox.last_number = client.handled_total;
        inbox.last_sequences.extend(client.inbound.iter().copied());
        inbox.builder.summary.acknowledged_count = client.handled_total;
        if let Some(name) = client.find_client_name().filter(|_| !inbox.builder.is_recording()) {
            name.clone_into(&mut inbox.builder.summary.name);
        }
    }

    fn add_output(
        &mut self,
        sender: ActorId,
        payload: &[u8],
        &Delivery { recipient, sequence, .. }: &Delivery,
        is_parked: bool,
    ) -> io::Result<()> {
        let inbox =
            self.outputs.entry(recipient).or_insert_with(|| Inbox::new(self.app, recipient));
        if inbox.last_sequences.get(&sender) >= Some(&sequence) {
            return Ok(());
        } else if is_parked {
            inbox.last_sequences.insert(sender, sequence);
            inbox.last_number += 1;
        }
        if !inbox.builder.is_recording() && split_reply(payload).is_some() {
            return Ok(());
        }
        let number = is_parked.then_some(inbox.last_number);
        let location =
            inbox.add_row(self.app, number, [sender, recipient], payload, &mut self.spool)?;
        if is_parked {
            inbox.parked.push(location);
        } else {
            inbox.sent.insert((sender, sequence), location);
        }
        Ok(())
    }
}

impl TableBuilder {
    fn new(kind: TableKind, name: String, columns: &'static [(&'static str, ScalarType)]) -> Self {
        let (path, row_count, acknowledged_count, render_error) = Default::default();
        let summary =
            ExportedTable { kind, name, path, row_count, acknowledged_count, render_error };
        Self { table: Table::new(columns), summary }
    }

    pub fn is_recording(&self) -> bool {
        self.summary.kind == TableKind::Recording
    }

    /// What cannot be rendered is exported as its bytes, so that it is not lost.
    fn choose_value(&mut self, rendered: Result<Value, CodecError>, bytes: &[u8]) -> Value {
        rendered.and_then(check_depth).unwrap_or_else(|error| {
            self.summary.render_error.get_or_insert_with(|| error.to_string());
            json!({"encoded_hex": hex::encode(bytes)})
        })
    }
}

impl Inbox {
    fn new(app: &App, client: ActorId) -> Self {
        let name = app
            .find_output_name(client)
            .map_or_else(|| format!("client-{}", client.key), str::to_owned);
        Self {
            builder: TableBuilder::new(TableKind::Outputs, name, OUTPUT_COLUMNS),
            last_number: 0,
            last_sequences: FxHashMap::default(),
            parked: Vec::new(),
            sent: BTreeMap::new(),
        }
    }

    fn add_row(
        &mut self,
        app: &App,
        number: Option<u64>,
        [sender, client]: [ActorId; 2],
        payload: &[u8],
        spool: &mut Spool,
    ) -> io::Result<RowLocation> {
        if self.builder.is_recording() {
            return Recording::spool_row(sender.key, payload, spool);
        }
        let fixed_values =
            [json!(number), get_type_name(app, sender.group).into(), sender.key.into()];
        let value = self.builder.choose_value(app.render_output(client, payload), payload);
        self.builder.table.add_row(&fixed_values, &value, spool)
    }
}

fn get_type_name(app: &App, group: GroupId) -> String {
    match app.get_group(group) {
        Some(info) => info.name.clone(),
        None if group == CLIENT_GROUP => "client".to_owned(),
        None => format!("group-{group}"),
    }
}
