//! The vote workload on Restate: the service endpoint and the load generator in one process.
//!
//! Each virtual object hosts `BATCH` actors: `object = actor % OBJECT_COUNT`.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use peer_clients::{
    ACTOR_COUNT, NEIGHBOR_COUNT, STATISTICS, VOTE_BYTES, Vote, get_neighbor, get_parameter,
};
use restate_sdk::prelude::*;

static BATCH_SIZE: LazyLock<usize> = LazyLock::new(|| get_parameter("BATCH"));
static OBJECT_COUNT: LazyLock<usize> = LazyLock::new(|| ACTOR_COUNT / *BATCH_SIZE);

#[tokio::main(worker_threads = 4)]
async fn main() {
    let address = SocketAddr::from(([127, 0, 0, 1], 19080));
    tokio::spawn(
        HttpServer::new(Endpoint::builder().bind(Actor).build()).listen_and_serve(address),
    );
    let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build();
    let client = client.expect("cannot create the HTTP client");
    let deployment = format!(r#"{{"uri":"http://{address}"}}"#);
    post_until_success(&client, "http://127.0.0.1:19070/deployments", &deployment).await;
    // 240 keys reach every partition with high probability, so all partition leaders are elected.
    for key in 0..240 {
        let url = format!("http://127.0.0.1:1808{}/Actor/{key}/check_ready", key % 3);
        post_until_success(&client, &url, "").await;
    }
    tokio::spawn(generate_load(client));
    STATISTICS.run_measurement().await;
}

struct Actor;

#[object]
impl Actor {
    #[handler]
    async fn check_ready(&self, _context: ObjectContext<'_>) -> Result<(), TerminalError> {
        Ok(())
    }

    /// Increments the object's sequence number and sends 25 one-way messages of `BATCH` votes.
    #[handler]
    async fn send_votes(
        &self,
        context: ObjectContext<'_>,
        send_time_us: u64,
    ) -> Result<(), TerminalError> {
        let object: usize = context.key().parse().expect("the key is an object index");
        let sequence = context.get::<u32>("sequence").await?.unwrap_or(0);
        context.set("sequence", sequence + 1);
        for neighbor_index in 0..NEIGHBOR_COUNT {
            let mut payload = Vec::with_capacity(*BATCH_SIZE * VOTE_BYTES);
            for actor in (object..ACTOR_COUNT).step_by(*OBJECT_COUNT) {
                let receiver = get_neighbor(actor, neighbor_index);
                Vote { receiver, neighbor_index, sequence, send_time_us }.encode_into(&mut payload);
            }
            let target = get_neighbor(object, neighbor_index) % *OBJECT_COUNT;
            context.object_client::<ActorClient>(target.to_string()).handle_votes(payload).send();
        }
        Ok(())
    }

    /// Checks each vote against the expected sequence numbers in the object's durable state.
    #[handler]
    async fn handle_votes(
        &self,
        context: ObjectContext<'_>,
        payload: Vec<u8>,
    ) -> Result<(), TerminalError> {
        let state = context.get::<Vec<u8>>("expected").await?;
        let mut state = state.unwrap_or_else(|| vec![0; *BATCH_SIZE * NEIGHBOR_COUNT * 4]);
        let now_us = STATISTICS.get_time_us();
        let votes = payload.as_chunks().0;
        for vote in votes.iter().map(Vote::decode_from) {
            let pair_index = vote.receiver / *OBJECT_COUNT * NEIGHBOR_COUNT + vote.neighbor_index;
            let stored_sequence = &mut state.as_chunks_mut().0[pair_index];
            let mut expected_sequence = u32::from_le_bytes(*stored_sequence);
            STATISTICS.check_vote(&vote, &mut expected_sequence, now_us);
            *stored_sequence = expected_sequence.to_le_bytes();
        }
        context.set("expected", state);
        STATISTICS.handled_count.fetch_add(votes.len() as u64, Relaxed);
        Ok(())
    }
}

async fn generate_load(client: reqwest::Client) {
    for request_index in 0.. {
        if !STATISTICS.wait_for_capacity().await {
            return;
        }
        STATISTICS.sent_count.fetch_add((*BATCH_SIZE * NEIGHBOR_COUNT) as u64, Relaxed);
        let (node, object) = (request_index % 3, request_index % *OBJECT_COUNT);
        let url = format!("http://127.0.0.1:1808{node}/Actor/{object}/send_votes/send");
        let (client, body) = (client.clone(), STATISTICS.get_time_us().to_string());
        tokio::spawn(async move {
            if let Err(error) = post_request(&client, &url, body).await {
                STATISTICS.record_send_error(error);
            }
        });
    }
}

async fn post_until_success(client: &reqwest::Client, url: &str, body: &str) {
    for attempt in 1.. {
        match post_request(client, url, body.into()).await {
            Ok(()) => return,
            Err(error) => assert!(attempt < 150, "POST {url} failed {attempt} times: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn post_request(client: &reqwest::Client, url: &str, body: String) -> reqwest::Result<()> {
    let mut request = client.post(url);
    if !body.is_empty() {
        request = request.header("content-type", "application/json").body(body);
    }
    request.send().await?.error_for_status()?.bytes().await.map(drop)
}
