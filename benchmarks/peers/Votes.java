import java.io.Serializable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.flink.api.common.JobExecutionResult;
import org.apache.flink.api.common.accumulators.Histogram;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.lib.NumberSequenceSource;
import org.apache.flink.api.connector.source.lib.util.IteratorSourceReader;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.runtime.state.VoidNamespace;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.NumberSequenceIterator;

/**
 * The `distinct` workload on Flink: ticks, then senders, then recipients by key. Only backpressure
 * limits the load. Votes and states are byte arrays, which Flink serializes with one copy.
 */
public final class Votes {
    static final int ACTORS_PER_SUBTASK = 1500, NEIGHBOR_COUNT = 25, MODEL_BYTES = 256;
    /** The offsets in a vote. Its other bytes are random. */
    static final int CHECKSUM = 0, SEND_TIME = 4, SENDER = 8, RECIPIENT = 12, NONCE = 16, VOTE_BYTES = 200;
    /** A ledger entry has the other actor's key, a count and an order-sensitive digest. */
    static final int COUNT = 4, DIGEST = 8, ENTRY_BYTES = 12;
    static final int SENDER_BYTES = MODEL_BYTES + NEIGHBOR_COUNT * ENTRY_BYTES;
    static final TypeInformation<byte[]> BYTES = PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** The measured window, in milliseconds since the Unix epoch. */
    record Window(long start, long end) implements Serializable {
        boolean contains(long time) {
            return start <= time && time < end;
        }
    }

    public static void main(String[] arguments) throws Exception {
        long start = System.currentTimeMillis() + 1000L * getParameter("WARMUP_SECONDS");
        Window window = new Window(start, start + 1000L * getParameter("MEASURE_SECONDS"));
        var environment = new StreamExecutionEnvironment(GlobalConfiguration.loadConfiguration(arguments[0]));
        environment.fromSource(new Ticks(window), WatermarkStrategy.noWatermarks(), "ticks")
                .transform("senders", new VoteType(), new Senders(getParameter("SEED")))
                .keyBy(vote -> getInt(vote, RECIPIENT), Types.INT)
                .transform("recipients", BYTES, new Recipients(window))
                .sinkTo(new DiscardingSink<>());
        var completion = environment.executeAsync("votes").getJobExecutionResult();
        printAtTime(window.start, "MEASUREMENT_START");
        printAtTime(window.end, "MEASUREMENT_END");
        printResult(completion.get());
        System.exit(0);
    }

    /** Each element is one actor's tick. */
    static final class Ticks extends NumberSequenceSource {
        final Window window;

        Ticks(Window window) {
            super(0, Long.MAX_VALUE / 2);
            this.window = window;
        }

        @Override
        public SourceReader<Long, NumberSequenceSplit> createReader(SourceReaderContext context) {
            return new IteratorSourceReader<Long, NumberSequenceIterator, NumberSequenceSplit>(context) {
                @Override
                public InputStatus pollNext(ReaderOutput<Long> output) {
                    boolean isOver = System.currentTimeMillis() >= window.end;
                    return isOver ? InputStatus.END_OF_INPUT : super.pollNext(output);
                }
            };
        }
    }

    abstract static class LedgerOperator<T> extends AbstractStreamOperator<byte[]>
            implements OneInputStreamOperator<T, byte[]> {
        void addToCounter(String name, long amount) {
            getRuntimeContext().getLongCounter(name).add(amount);
        }

        /** The sums of the hashes of all pairs must be equal at both ends. */
        void reportEntry(String name, int sender, int recipient, byte[] ledger, int offset) {
            long pairHash = mixBits((long) sender << 32 | recipient);
            addToCounter(name, getInt(ledger, offset + COUNT));
            addToCounter(name + "_hash", mixBits(pairHash ^ (long) LONG.get(ledger, offset + COUNT)));
        }
    }

    /** The models and sent ledgers of one subtask's actors, as one operator state. */
    static final class Senders extends LedgerOperator<Long> {
        final int seed;
        transient ListState<byte[]> checkpointedState;
        transient byte[] states;
        transient StreamRecord<byte[]> record;
        transient int firstKey;
        transient long generatorState;

        Senders(int seed) {
            this.seed = seed;
        }

        @Override
        public void initializeState(StateInitializationContext context) throws Exception {
            var task = getRuntimeContext().getTaskInfo();
            firstKey = task.getIndexOfThisSubtask() * ACTORS_PER_SUBTASK;
            generatorState = System.nanoTime();
            record = new StreamRecord<>(new byte[VOTE_BYTES]);
            checkpointedState = context.getOperatorStateStore().getListState(new ListStateDescriptor<>("senders", BYTES));
            states = context.isRestored()
                    ? checkpointedState.get().iterator().next()
                    : createStates(task.getNumberOfParallelSubtasks() * ACTORS_PER_SUBTASK);
        }

        byte[] createStates(int actorCount) {
            byte[] states = new byte[ACTORS_PER_SUBTASK * SENDER_BYTES];
            var random = new SplittableRandom((long) seed << 32 | firstKey);
            for (int actor = 0; actor < ACTORS_PER_SUBTASK; actor++) {
                int[] neighbors = random.ints(0, actorCount).distinct().limit(NEIGHBOR_COUNT).toArray();
                for (int index = 0; index < NEIGHBOR_COUNT; index++) {
                    INT.set(states, findEntry(actor, index), neighbors[index]);
                }
            }
            return states;
        }

        @Override
        public void snapshotState(StateSnapshotContext context) throws Exception {
            checkpointedState.update(List.of(states));
        }

        @Override
        public void processElement(StreamRecord<Long> tick) {
            int actor = (int) (tick.getValue() % ACTORS_PER_SUBTASK);
            byte[] vote = record.getValue();
            writeRandomBytes(states, actor * SENDER_BYTES, MODEL_BYTES);
            INT.set(vote, SEND_TIME, (int) System.currentTimeMillis());
            INT.set(vote, SENDER, firstKey + actor);
            for (int index = 0; index < NEIGHBOR_COUNT; index++) {
                INT.set(vote, RECIPIENT, getInt(states, findEntry(actor, index)));
                writeRandomBytes(vote, NONCE, VOTE_BYTES - NONCE);
                INT.set(vote, CHECKSUM, computeChecksum(vote));
                recordVote(states, findEntry(actor, index), vote);
                output.collect(record);
            }
        }

        @Override
        public void finish() {
            for (int actor = 0; actor < ACTORS_PER_SUBTASK; actor++) {
                for (int index = 0; index < NEIGHBOR_COUNT; index++) {
                    int offset = findEntry(actor, index);
                    reportEntry("sent", firstKey + actor, getInt(states, offset), states, offset);
                }
            }
        }

        void writeRandomBytes(byte[] bytes, int start, int length) {
            long state = generatorState;
            for (int offset = 0; offset < length; offset += 8) {
                state += 0x2d358dccaa6c78a5L;
                LONG.set(bytes, start + offset, mixBits(state));
            }
            generatorState = state;
        }

        static int findEntry(int actor, int neighborIndex) {
            return actor * SENDER_BYTES + MODEL_BYTES + neighborIndex * ENTRY_BYTES;
        }
    }

    /** Each actor's received ledger, as keyed state. */
    static final class Recipients extends LedgerOperator<byte[]> {
        static final int VOTES_PER_SAMPLE = 256;
        final ValueStateDescriptor<byte[]> descriptor = new ValueStateDescriptor<>("ledger", BYTES);
        final Window window;
        transient ValueState<byte[]> ledgerState;
        transient Histogram latencies;
        transient long voteCount, measuredCount, corruptCount;

        Recipients(Window window) {
            this.window = window;
        }

        @Override
        public void open() throws Exception {
            ledgerState = getPartitionedState(descriptor);
            latencies = getRuntimeContext().getHistogram("latency_ms");
            addToCounter("checkpoints", 0);
        }

        @Override
        public void processElement(StreamRecord<byte[]> record) throws Exception {
            // The heap backend returns a copy if a checkpoint is reading the array, so it may change in place.
            byte[] vote = record.getValue(), ledger = ledgerState.value();
            int sender = getInt(vote, SENDER), length = ledger == null ? 0 : ledger.length, offset = 0;
            while (offset < length && getInt(ledger, offset) != sender) offset += ENTRY_BYTES;
            if (offset == length) {
                ledger = Arrays.copyOf(length == 0 ? new byte[0] : ledger, length + ENTRY_BYTES);
                INT.set(ledger, offset, sender);
                ledgerState.update(ledger);
            }
            if (computeChecksum(vote) != getInt(vote, CHECKSUM)) corruptCount++;
            recordVote(ledger, offset, vote);
            if (++voteCount % VOTES_PER_SAMPLE == 0) sampleVote(vote);
        }

        void sampleVote(byte[] vote) {
            long now = System.currentTimeMillis();
            if (window.contains(now)) {
                measuredCount += VOTES_PER_SAMPLE;
                latencies.add((int) now - getInt(vote, SEND_TIME));
            }
        }

        @Override
        public void notifyCheckpointComplete(long checkpointId) throws Exception {
            super.notifyCheckpointComplete(checkpointId);
            boolean isFirstSubtask = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() == 0;
            if (isFirstSubtask && window.contains(System.currentTimeMillis())) addToCounter("checkpoints", 1);
        }

        @Override
        public void finish() throws Exception {
            addToCounter("measured", measuredCount);
            addToCounter("corrupt", corruptCount);
            this.<Integer>getKeyedStateBackend().applyToAllKeys(
                    VoidNamespace.INSTANCE, VoidNamespaceSerializer.INSTANCE, descriptor, (key, state) -> {
                        byte[] ledger = state.value();
                        for (int offset = 0; offset < ledger.length; offset += ENTRY_BYTES) {
                            reportEntry("handled", getInt(ledger, offset), key, ledger, offset);
                        }
                    });
        }
    }

    static int getInt(byte[] bytes, int offset) {
        return (int) INT.get(bytes, offset);
    }

    static long mixBits(long value) {
        long other = value ^ 0x8bb84b93962eacc9L;
        return value * other ^ Math.multiplyHigh(value, other);
    }

    static int computeChecksum(byte[] vote) {
        long sum = getInt(vote, SEND_TIME), weightedSum = 0;
        for (int offset = SENDER; offset < VOTE_BYTES; offset += 8) {
            sum += (long) LONG.get(vote, offset);
            weightedSum += sum;
        }
        return Long.hashCode(mixBits(sum + Long.rotateLeft(weightedSum, 32)));
    }

    static void recordVote(byte[] ledger, int offset, byte[] vote) {
        int product = (getInt(ledger, offset + DIGEST) ^ getInt(vote, CHECKSUM)) * 0x9e3779b1;
        INT.set(ledger, offset + COUNT, getInt(ledger, offset + COUNT) + 1);
        INT.set(ledger, offset + DIGEST, Integer.rotateLeft(product, 15));
    }

    static int getParameter(String name) {
        return Integer.parseInt(System.getenv(name));
    }

    static void printAtTime(long time, String line) throws InterruptedException {
        long delay = time - System.currentTimeMillis();
        if (delay < 0) throw new IllegalStateException("the job started after the time for " + line);
        Thread.sleep(delay);
        System.out.println(line);
    }

    static void printResult(JobExecutionResult result) {
        var sums = result.getAllAccumulatorResults();
        TreeMap<Integer, Integer> latencies = result.getAccumulatorResult("latency_ms");
        long remainingCount = latencies.values().stream().mapToLong(count -> count).sum() / 100;
        while (!latencies.isEmpty() && remainingCount >= latencies.lastEntry().getValue()) {
            remainingCount -= latencies.pollLastEntry().getValue();
        }
        boolean hasEqualLedgers = sums.get("sent_hash").equals(sums.get("handled_hash"));
        System.out.printf(Locale.ROOT,
                "RESULT {\"measured\":%d,\"sent\":%d,\"handled\":%d,\"order_errors\":%d,\"send_errors\":0,"
                        + "\"p99_ms\":%d,\"checkpoints\":%d}%n",
                sums.get("measured"), sums.get("sent"), sums.get("handled"),
                (Long) sums.get("corrupt") + (hasEqualLedgers ? 0 : 1),
                latencies.isEmpty() ? 0 : latencies.lastKey(), sums.get("checkpoints"));
    }
}
