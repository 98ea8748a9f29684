//! The vote workload on JetStream: one stream, durable pull consumer and thread for each shard.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_nats::jetstream::context::PublishAckFuture;
use async_nats::jetstream::message::PublishMessage;
use async_nats::jetstream::{Context, ContextBuilder, consumer, stream};
use futures_util::StreamExt;
use peer_clients::{
    ACTOR_COUNT, NEIGHBOR_COUNT, STATISTICS, VOTE_BYTES, Vote, get_neighbor, get_parameter,
};

const SHARD_COUNT: usize = 6;
/// The consumer's policy is `AckAll`, so one ack covers this many messages.
const MESSAGES_PER_ACK: usize = 50;
const MESSAGES_PER_PULL: usize = 200;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let context = connect_context(0).await;
    for shard in 0..SHARD_COUNT {
        create_shard(&context, shard).await;
    }
    for shard in 0..SHARD_COUNT {
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("cannot start a runtime").block_on(async {
                tokio::spawn(consume_votes(connect_context(shard).await, shard));
                let context = connect_context(shard).await;
                publish_votes(&context, shard).await;
                // The connection must stay open for the outstanding publish acks.
                std::future::pending::<()>().await;
            });
        });
    }
    STATISTICS.run_measurement().await;
}

async fn connect_context(shard: usize) -> Context {
    let client = async_nats::ConnectOptions::new()
        .retry_on_initial_connect()
        .client_capacity(1 << 16)
        .subscription_capacity(1 << 20)
        .connect(format!("127.0.0.1:1422{}", shard % 3))
        .await
        .expect("cannot connect to the server");
    ContextBuilder::new().timeout(Duration::from_secs(10)).max_ack_inflight(1 << 20).build(client)
}

/// Creates the stream and consumer of `shard`, retrying until the cluster has a metadata leader.
async fn create_shard(context: &Context, shard: usize) {
    let stream_config = stream::Config {
        name: format!("votes{shard}"),
        subjects: vec![format!("v.{shard}")],
        storage: stream::StorageType::File,
        num_replicas: 2,
        duplicate_window: Duration::from_secs(30),
        max_bytes: (get_parameter("STREAM_MIB") << 20) as i64,
        ..Default::default()
    };
    let consumer_config = consumer::pull::Config {
        durable_name: Some("actors".into()),
        ack_policy: consumer::AckPolicy::All,
        max_ack_pending: -1,
        ..Default::default()
    };
    for _ in 0..100 {
        let creation = context.create_stream(stream_config.clone());
        if let Ok(Ok(stream)) = tokio::time::timeout(Duration::from_secs(1), creation).await {
            stream.create_consumer(consumer_config).await.expect("cannot create the consumer");
            return;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    panic!("stream votes{shard} was not created after 100 attempts");
}

async fn consume_votes(context: Context, shard: usize) {
    let consumer: consumer::PullConsumer =
        (context.get_consumer_from_stream("actors", format!("votes{shard}")).await)
            .expect("cannot find the consumer");
    let messages = consumer.stream().max_messages_per_batch(MESSAGES_PER_PULL).messages().await;
    let mut messages = messages.expect("cannot start pulling").enumerate();
    let mut expected_sequences = vec![0; ACTOR_COUNT * NEIGHBOR_COUNT];
    while let Some((message_index, message)) = messages.next().await {
        let message = message.expect("a pull failed");
        let now_us = STATISTICS.get_time_us();
        let votes = message.payload.as_chunks().0;
        for vote in votes.iter().map(Vote::decode_from) {
            let pair_index = vote.receiver * NEIGHBOR_COUNT + vote.neighbor_index;
            STATISTICS.check_vote(&vote, &mut expected_sequences[pair_index], now_us);
        }
        STATISTICS.handled_count.fetch_add(votes.len() as u64, Relaxed);
        if (message_index + 1).is_multiple_of(MESSAGES_PER_ACK) {
            message.ack().await.expect("an ack failed");
        }
    }
}

/// Publishes a message whenever `BATCH` votes for one shard have accumulated.
async fn publish_votes(context: &Context, shard: usize) {
    let (ack_sender, mut ack_receiver) = tokio::sync::mpsc::unbounded_channel::<PublishAckFuture>();
    tokio::spawn(async move {
        while let Some(ack) = ack_receiver.recv().await {
            if let Err(error) = ack.await {
                STATISTICS.record_send_error(error);
            }
        }
    });
    let batch_size = get_parameter("BATCH");
    let batch_bytes = batch_size * VOTE_BYTES;
    let subjects: Vec<async_nats::Subject> =
        (0..SHARD_COUNT).map(|index| format!("v.{index}").into()).collect();
    let mut buffers = vec![Vec::new(); SHARD_COUNT];
    let mut message_id = shard;
    for sequence in 0.. {
        for actor in (shard..ACTOR_COUNT).step_by(SHARD_COUNT) {
            if !STATISTICS.wait_for_capacity().await {
                return;
            }
            let send_time_us = STATISTICS.get_time_us();
            for neighbor_index in 0..NEIGHBOR_COUNT {
                let receiver = get_neighbor(actor, neighbor_index);
                let buffer = &mut buffers[receiver % SHARD_COUNT];
                Vote { receiver, neighbor_index, sequence, send_time_us }.encode_into(buffer);
                if buffer.len() < batch_bytes {
                    continue;
                }
                let payload = std::mem::replace(buffer, Vec::with_capacity(batch_bytes));
                message_id += SHARD_COUNT;
                let message = PublishMessage::build()
                    .message_id(message_id.to_string())
                    .payload(payload.into());
                STATISTICS.sent_count.fetch_add(batch_size as u64, Relaxed);
                let subject = subjects[receiver % SHARD_COUNT].clone();
                match context.send_publish(subject, message).await {
                    Ok(ack) => ack_sender.send(ack).expect("the ack task has ended"),
                    Err(error) => STATISTICS.record_send_error(error),
                }
            }
        }
    }
}
