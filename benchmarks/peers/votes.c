// The `distinct` workload on MPI, without durability. In each step, every actor changes its model
// and writes its votes into the send buffers, and each pair of ranks exchanges one message each way.

#include <inttypes.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { ACTORS_PER_RANK = 1500, NEIGHBOR_COUNT = 25, MODEL_WORDS = 32, NONCE_WORDS = 23 };
// Far above the largest in-degree of a random graph.
enum { MAX_SENDER_COUNT = 64, STEPS_PER_CLOCK_CHECK = 4, MAX_TIMED_STEP_COUNT = 1 << 20 };

typedef struct {
    uint32_t checksum, sender, recipient, step;
    uint64_t nonce[NONCE_WORDS];
} Vote;
_Static_assert(sizeof(Vote) == 200, "a vote has 200 bytes");

// A count and an order-sensitive digest of one pair's votes.
typedef struct {
    uint32_t count, digest;
} Tally;

typedef struct {
    uint64_t model[MODEL_WORDS];
    uint32_t neighbors[NEIGHBOR_COUNT];
    Tally sent[NEIGHBOR_COUNT];
} Sender;

// Unused entries of `senders` are 0, so it holds each key plus 1.
typedef struct {
    uint32_t senders[MAX_SENDER_COUNT];
    Tally received[MAX_SENDER_COUNT];
} Recipient;

typedef struct {
    Vote *outgoing, *incoming;
    int outgoing_count, incoming_count;
} Link;

static Sender senders[ACTORS_PER_RANK];
static Recipient recipients[ACTORS_PER_RANK];
static Link *links;
static int rank, rank_count;
static uint64_t generator_state, corrupt_count;
static uint32_t step_count;
static double step_seconds[MAX_TIMED_STEP_COUNT];

static inline uint64_t mix_words(uint64_t left, uint64_t right) {
    unsigned __int128 product = (unsigned __int128)left * right;
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

// WyRand, as in `seqmail bench`.
static inline uint64_t generate_word(uint64_t *state) {
    *state += 0x2d358dccaa6c78a5;
    return mix_words(*state, *state ^ 0x8bb84b93962eacc9);
}

static inline uint32_t compute_checksum(const Vote *vote) {
    uint64_t sum = (uint64_t)vote->sender << 32 | vote->recipient, weighted_sum = vote->step;
    for (int index = 0; index < NONCE_WORDS; index++) weighted_sum += sum += vote->nonce[index];
    uint64_t mixed = mix_words(sum ^ 0x9e3779b97f4a7c15, weighted_sum ^ 0xbf58476d1ce4e5b9);
    return mixed ^ mixed >> 32;
}

static inline void record_checksum(Tally *tally, uint32_t checksum) {
    uint32_t product = (tally->digest ^ checksum) * 0x9e3779b1;
    *tally = (Tally){tally->count + 1, product << 15 | product >> 17};
}

static int get_parameter(const char *name) {
    const char *value = getenv(name);
    if (!value) {
        fprintf(stderr, "the environment variable %s is not set\n", name);
        MPI_Abort(MPI_COMM_WORLD, 2);
    }
    return atoi(value);
}

static void create_graph(void) {
    uint64_t state = (uint64_t)get_parameter("SEED") << 32 | rank;
    int outgoing_counts[rank_count], incoming_counts[rank_count];
    for (int peer = 0; peer < rank_count; peer++) outgoing_counts[peer] = 0;
    for (int actor = 0; actor < ACTORS_PER_RANK; actor++) {
        uint32_t *neighbors = senders[actor].neighbors;
        for (int count = 0; count < NEIGHBOR_COUNT;) {
            neighbors[count] = generate_word(&state) % (ACTORS_PER_RANK * rank_count);
            int first_index = 0;
            while (neighbors[first_index] != neighbors[count]) first_index++;
            if (first_index == count) outgoing_counts[neighbors[count++] / ACTORS_PER_RANK]++;
        }
    }
    MPI_Alltoall(outgoing_counts, 1, MPI_INT, incoming_counts, 1, MPI_INT, MPI_COMM_WORLD);
    links = calloc(rank_count, sizeof(Link));
    for (int peer = 0; peer < rank_count; peer++) {
        Vote *outgoing = calloc(outgoing_counts[peer], sizeof(Vote));
        Vote *incoming = peer == rank ? outgoing : calloc(incoming_counts[peer], sizeof(Vote));
        links[peer] = (Link){outgoing, incoming, outgoing_counts[peer], incoming_counts[peer]};
    }
}

static void write_votes(void) {
    uint64_t state = generator_state;
    Vote *cursors[rank_count];
    for (int peer = 0; peer < rank_count; peer++) cursors[peer] = links[peer].outgoing;
    for (int actor = 0; actor < ACTORS_PER_RANK; actor++) {
        Sender *sender = &senders[actor];
        for (int index = 0; index < MODEL_WORDS; index++) sender->model[index] = generate_word(&state);
        for (int index = 0; index < NEIGHBOR_COUNT; index++) {
            Vote *vote = cursors[sender->neighbors[index] / ACTORS_PER_RANK]++;
            vote->sender = rank * ACTORS_PER_RANK + actor;
            vote->recipient = sender->neighbors[index];
            vote->step = step_count;
            for (int word = 0; word < NONCE_WORDS; word++) vote->nonce[word] = generate_word(&state);
            vote->checksum = compute_checksum(vote);
            record_checksum(&sender->sent[index], vote->checksum);
        }
    }
    generator_state = state;
}

static void handle_votes(const Link *link) {
    for (const Vote *vote = link->incoming; vote < link->incoming + link->incoming_count; vote++) {
        Recipient *recipient = &recipients[vote->recipient % ACTORS_PER_RANK];
        // Without a branch for each entry, the compiler vectorizes the search.
        uint32_t position = 0;
        for (uint32_t index = 0; index < MAX_SENDER_COUNT; index++) {
            position += recipient->senders[index] == vote->sender + 1 ? index + 1 : 0;
        }
        if (position == 0) {
            while (position < MAX_SENDER_COUNT - 1 && recipient->senders[position]) position++;
            recipient->senders[position++] = vote->sender + 1;
        }
        corrupt_count += compute_checksum(vote) != vote->checksum;
        record_checksum(&recipient->received[position - 1], vote->checksum);
    }
}

// Handles each message as it arrives, while it is in the cache.
static void run_step(void) {
    MPI_Request receives[rank_count], sends[rank_count];
    receives[rank] = sends[rank] = MPI_REQUEST_NULL;
    write_votes();
    for (int offset = 1; offset < rank_count; offset++) {
        int peer = (rank + offset) % rank_count;
        Link *link = &links[peer];
        MPI_Irecv(link->incoming, link->incoming_count * sizeof(Vote), MPI_BYTE, peer, 0,
                  MPI_COMM_WORLD, &receives[peer]);
        MPI_Isend(link->outgoing, link->outgoing_count * sizeof(Vote), MPI_BYTE, peer, 0,
                  MPI_COMM_WORLD, &sends[peer]);
    }
    for (int peer = rank; peer != MPI_UNDEFINED;) {
        handle_votes(&links[peer]);
        MPI_Waitany(rank_count, receives, &peer, MPI_STATUS_IGNORE);
    }
    MPI_Waitall(rank_count, sends, MPI_STATUSES_IGNORE);
    step_count++;
}

// Runs until any rank's clock has passed `duration_seconds`, and returns the number of steps.
static uint32_t run_steps(int duration_seconds) {
    double end_time = MPI_Wtime() + duration_seconds;
    uint32_t count = 0;
    for (int is_over = false; !is_over;) {
        double start_time = MPI_Wtime();
        run_step();
        step_seconds[count++ % MAX_TIMED_STEP_COUNT] = MPI_Wtime() - start_time;
        if (count % STEPS_PER_CLOCK_CHECK == 0) {
            is_over = MPI_Wtime() >= end_time;
            MPI_Allreduce(MPI_IN_PLACE, &is_over, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
        }
    }
    return count;
}

static void print_line(const char *line) {
    if (rank == 0) puts(line);
    fflush(stdout);
}

static uint64_t hash_ledger_entry(uint32_t sender, uint32_t recipient, Tally tally) {
    uint64_t state = (uint64_t)sender << 32 | recipient;
    state = generate_word(&state) ^ ((uint64_t)tally.count << 32 | tally.digest);
    return generate_word(&state);
}

static int compare_doubles(const void *left, const void *right) {
    return (*(double *)left > *(double *)right) - (*(double *)left < *(double *)right);
}

// The sums of the hashes of all pairs must be equal at both ends.
static void print_result(uint32_t measured_step_count) {
    enum { SENT, HANDLED, HASH_DIFFERENCE, CORRUPT, SUM_COUNT };
    uint64_t sums[SUM_COUNT] = {[CORRUPT] = corrupt_count};
    for (uint32_t actor = 0; actor < ACTORS_PER_RANK; actor++) {
        uint32_t key = rank * ACTORS_PER_RANK + actor;
        for (int index = 0; index < NEIGHBOR_COUNT; index++) {
            Tally tally = senders[actor].sent[index];
            sums[SENT] += tally.count;
            sums[HASH_DIFFERENCE] += hash_ledger_entry(key, senders[actor].neighbors[index], tally);
        }
        for (int index = 0; index < MAX_SENDER_COUNT && recipients[actor].senders[index]; index++) {
            Tally tally = recipients[actor].received[index];
            sums[HANDLED] += tally.count;
            sums[HASH_DIFFERENCE] -= hash_ledger_entry(recipients[actor].senders[index] - 1, key, tally);
        }
    }
    MPI_Allreduce(MPI_IN_PLACE, sums, SUM_COUNT, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (rank > 0) return;
    size_t timed_count = measured_step_count < MAX_TIMED_STEP_COUNT ? measured_step_count : MAX_TIMED_STEP_COUNT;
    qsort(step_seconds, timed_count, sizeof(double), compare_doubles);
    printf("RESULT {\"measured\":%" PRIu64 ",\"sent\":%" PRIu64 ",\"handled\":%" PRIu64
           ",\"order_errors\":%" PRIu64 ",\"send_errors\":0,\"p99_ms\":%.2f}\n",
           (uint64_t)measured_step_count * rank_count * ACTORS_PER_RANK * NEIGHBOR_COUNT, sums[SENT],
           sums[HANDLED], sums[CORRUPT] + (sums[HASH_DIFFERENCE] != 0),
           1000 * step_seconds[timed_count * 99 / 100]);
}

int main(int argument_count, char **arguments) {
    MPI_Init(&argument_count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    generator_state = (uint64_t)time(NULL) << 32 ^ (uint64_t)getpid();
    create_graph();
    run_steps(get_parameter("WARMUP_SECONDS"));
    print_line("MEASUREMENT_START");
    uint32_t measured_step_count = run_steps(get_parameter("MEASURE_SECONDS"));
    print_line("MEASUREMENT_END");
    // The ranks must exist, and must not poll, while their CPU time is read.
    sleep(1);
    print_result(measured_step_count);
    MPI_Finalize();
}
