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
use super::spool::{SortKey, Spool, SpooledRows, TableId};
use super::table::{FixedColumns, Table, check_depth, encode_row};
use super::{ExportedTable, LostOutput, StoredOutputs, TableKind};
use crate::reply::split_reply;
use crate::{ActorId, App, CodecError, Received, RecordedRow, Recorder};

const STATE_COLUMNS: FixedColumns = &[("actor_key", ScalarType::Unsigned)];
const OUTPUT_COLUMNS: FixedColumns = &[
    ("output_number", ScalarType::Signed),
    ("sender_type", ScalarType::Text),
    ("sender_key", ScalarType::Unsigned),
];

pub(super) struct Collector<'a> {
    app: &'a App,
    spool: Spool,
    states: BTreeMap<GroupId, TableBuilder>,
    outputs: BTreeMap<ActorId, Inbox>,
}

/// A table whose summary lacks only its path.
pub(super) struct TableBuilder {
    id: TableId,
    recording: Recording,
    pub summary: ExportedTable,
}

/// The messages to one named client. Its name, and so the kind of its table, may follow them.
struct Inbox {
    name: Option<String>,
    acknowledged_count: u64,
    /// The number of the last acknowledged or parked message.
    last_number: u64,
    /// For each sender, the sequence number of its last acknowledged or parked message.
    last_sequences: FxHashMap<ActorId, u64>,
    /// By number and sender.
    parked: TableId,
    /// By sender and sequence number. Some may be repeated, parked or acknowledged.
    sent: TableId,
    /// Whether each payload is the row of a recorder.
    has_only_rows: bool,
}

impl<'a> Collector<'a> {
    pub fn new(app: &'a App, directory: &Path) -> io::Result<Self> {
        let mut spool = Spool::create(directory)?;
        // A recorder without rows gets a file too.
        let create_inbox = |recorder: &Recorder| {
            let name = Some(recorder.get_client_name());
            (recorder.get_client(), Inbox { name, ..Inbox::new(&mut spool) })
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

    /// Returns each table with its rows. The acknowledged outputs come from `stored_outputs`.
    pub fn finish(
        self,
        stored_outputs: Vec<StoredOutputs>,
    ) -> io::Result<Vec<(TableBuilder, SpooledRows)>> {
        let Self { app, mut spool, states, outputs } = self;
        let mut streams: BTreeMap<_, _> = (stored_outputs.into_iter())
            .map(|stream| (ActorId::for_client(&stream.client_name), stream))
            .collect();
        let mut tables = Vec::from_iter(states.into_values());
        for (client, inbox) in outputs {
            tables.extend(inbox.build_table(app, client, streams.remove(&client), &mut spool)?);
        }
        tables.into_iter().map(|table| spool.open_rows(table.id).map(|it| (table, it))).collect()
    }

    fn add_state(&mut self, actor: &ActorRecord) -> io::Result<()> {
        let Some(state) = &actor.state else { return Ok(()) };
        let table = self.states.entry(actor.id.group).or_insert_with(|| {
            let name = get_type_name(self.app, actor.id.group);
            TableBuilder::new(TableKind::States, name, &mut self.spool)
        });
        let value = table.choose_value(self.app.render_exact_state(actor.id, state), state);
        let key = actor.id.key;
        table.add_row([key, 0, 0], &encode_row(&[key.into()], &value)?, &mut self.spool)
    }

    fn add_client(&mut self, client: &ActorRecord) {
        let inbox = self.outputs.entry(client.id).or_insert_with(|| Inbox::new(&mut self.spool));
        inbox.last_number = client.handled_total;
        inbox.last_sequences.extend(client.inbound.iter().copied());
        inbox.acknowledged_count = client.handled_total;
        if let Some(name) = client.find_client_name() {
            inbox.name = Some(name.to_owned());
        }
    }

    fn add_output(
        &mut self,
        sender: ActorId,
        payload: &[u8],
        &Delivery { recipient, sequence, .. }: &Delivery,
        is_parked: bool,
    ) -> io::Result<()> {
        let inbox = self.outputs.entry(recipient).or_insert_with(|| Inbox::new(&mut self.spool));
        if inbox.last_sequences.get(&sender) >= Some(&sequence) {
            return Ok(());
        }
        inbox.has_only_rows = inbox.has_only_rows && RecordedRow::decode(payload).is_ok();
        let (group, key) = (sender.group.into(), sender.key);
        if !is_parked {
            return self.spool.add_row(inbox.sent, [group, key, sequence], payload);
        }
        inbox.last_sequences.insert(sender, sequence);
        inbox.last_number += 1;
        self.spool.add_row(inbox.parked, [inbox.last_number, group, key], payload)
    }
}

impl TableBuilder {
    fn new(kind: TableKind, name: String, spool: &mut Spool) -> Self {
        let (path, row_count, acknowledged_count, render_error) = Default::default();
        let summary =
            ExportedTable { kind, name, path, row_count, acknowledged_count, render_error };
        Self { id: spool.add_table(), recording: Recording::default(), summary }
    }

    pub fn is_recording(&self) -> bool {
        self.summary.kind == TableKind::Recording
    }

    /// Writes and fsyncs the file. pandas shows `attributes` as `DataFrame.attrs`.
    pub fn write_file(
        &self,
        path: &Path,
        rows: &SpooledRows,
        attributes: &Value,
    ) -> io::Result<()> {
        let fixed_columns = match self.summary.kind {
            TableKind::Recording => return self.recording.write_file(path, rows, attributes),
            TableKind::States => STATE_COLUMNS,
            TableKind::Outputs => OUTPUT_COLUMNS,
        };
        Table::scan_rows(fixed_columns, rows)?.write_file(path, rows, attributes)
    }

    /// What cannot be rendered is exported as its bytes, so that it is not lost.
    fn choose_value(&mut self, rendered: Result<Value, CodecError>, bytes: &[u8]) -> Value {
        rendered.and_then(check_depth).unwrap_or_else(|error| {
            self.summary.render_error.get_or_insert_with(|| error.to_string());
            json!({"encoded_hex": hex::encode(bytes)})
        })
    }

    fn add_row(&mut self, key: SortKey, bytes: &[u8], spool: &mut Spool) -> io::Result<()> {
        self.summary.row_count += 1;
        spool.add_row(self.id, key, bytes)
    }

    /// Takes the outputs in order.
    fn add_output(
        &mut self,
        app: &App,
        number: Option<u64>,
        [sender, client]: [ActorId; 2],
        payload: &[u8],
        spool: &mut Spool,
    ) -> io::Result<()> {
        if self.is_recording() {
            let key = self.recording.add_row(sender.key, payload)?;
            return self.add_row(key, payload, spool);
        } else if split_reply(payload).is_some() {
            return Ok(());
        }
        let fixed_values =
            [json!(number), get_type_name(app, sender.group).into(), sender.key.into()];
        let value = self.choose_value(app.render_output(client, payload), payload);
        self.add_row([self.summary.row_count, 0, 0], &encode_row(&fixed_values, &value)?, spool)
    }
}

impl Inbox {
    fn new(spool: &mut Spool) -> Self {
        Self {
            name: None,
            acknowledged_count: 0,
            last_number: 0,
            last_sequences: FxHashMap::default(),
            parked: spool.add_table(),
            sent: spool.add_table(),
            has_only_rows: true,
        }
    }

    /// Returns `None` if the table would say nothing.
    fn build_table(
        mut self,
        app: &App,
        client: ActorId,
        stored_outputs: Option<StoredOutputs>,
        spool: &mut Spool,
    ) -> io::Result<Option<TableBuilder>> {
        let is_declared = app.get_recorders().any(|recorder| recorder.get_client() == client);
        let name = (self.name.take().or_else(|| app.find_output_name(client).map(str::to_owned)))
            .unwrap_or_else(|| format!("client-{}", client.key));
        // Rows describe themselves, so they outlast the declaration of their recorder.
        let has_rows = is_declared || self.has_only_rows && app.find_output_name(client).is_none();
        let mut table = match Recorder::parse_client_name(&name).filter(|_| has_rows) {
            Some(name) => TableBuilder::new(TableKind::Recording, name.to_owned(), spool),
            None => TableBuilder::new(TableKind::Outputs, name, spool),
        };
        let mut lost_count = 0;
        if let Some(StoredOutputs { mut outputs, .. }) = stored_outputs {
            for number in 1..=std::mem::take(&mut self.acknowledged_count) {
                let output = match outputs.next() {
                    Some(Err(error)) if error.get_ref().is_some_and(|it| it.is::<LostOutput>()) => {
                        lost_count += 1;
                        continue;
                    }
                    result => result.transpose()?.filter(|output| output.number == number),
                };
                let Received { sender, payload, .. } = output.ok_or_else(|| {
                    io::Error::other(format!("stored_outputs lacks output {number}"))
                })?;
                table.add_output(app, Some(number), [sender, client], &payload, spool)?;
            }
        }
        table.summary.acknowledged_count = self.acknowledged_count + lost_count;
        spool.open_rows(self.parked)?.visit_rows(|[number, group, key], payload| {
            let sender = ActorId { group: group as GroupId, key };
            table.add_output(app, Some(number), [sender, client], &payload, spool)
        })?;
        spool.open_rows(self.sent)?.visit_rows(|[group, key, sequence], payload| {
            let sender = ActorId { group: group as GroupId, key };
            if self.last_sequences.get(&sender) >= Some(&sequence) {
                return Ok(());
            }
            self.last_sequences.insert(sender, sequence);
            table.add_output(app, None, [sender, client], &payload, spool)
        })?;
        Ok((table.summary.row_count > 0 || lost_count > 0 || is_declared).then_some(table))
    }
}

fn get_type_name(app: &App, group: GroupId) -> String {
    match app.get_group(group) {
        Some(info) => info.name.clone(),
        None if group == CLIENT_GROUP => "client".to_owned(),
        None => format!("group-{group}"),
    }
}
