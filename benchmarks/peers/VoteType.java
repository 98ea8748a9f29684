import java.io.IOException;
import org.apache.flink.api.common.serialization.SerializerConfig;
import org.apache.flink.api.common.typeutils.SimpleTypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.TypeSerializerSingleton;
import org.apache.flink.api.java.typeutils.GenericTypeInfo;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/** Unlike Flink's type for byte arrays, this has no length prefix and allocates nothing. */
public final class VoteType extends GenericTypeInfo<byte[]> {
    VoteType() {
        super(byte[].class);
    }

    @Override
    public TypeSerializer<byte[]> createSerializer(SerializerConfig config) {
        return new Serializer();
    }

    /** A deserialized vote is valid until the next one. */
    public static final class Serializer extends TypeSerializerSingleton<byte[]> {
        final byte[] buffer = createInstance();

        @Override public Serializer duplicate() { return new Serializer(); }
        @Override public boolean isImmutableType() { return false; }
        @Override public int getLength() { return Votes.VOTE_BYTES; }
        @Override public byte[] createInstance() { return new byte[getLength()]; }
        @Override public byte[] copy(byte[] vote) { return vote.clone(); }
        @Override public byte[] copy(byte[] vote, byte[] unused) { return vote.clone(); }

        @Override
        public void serialize(byte[] vote, DataOutputView target) throws IOException {
            target.write(vote);
        }

        @Override
        public byte[] deserialize(DataInputView source) throws IOException {
            return deserialize(buffer, source);
        }

        @Override
        public byte[] deserialize(byte[] vote, DataInputView source) throws IOException {
            source.readFully(vote);
            return vote;
        }

        @Override
        public void copy(DataInputView source, DataOutputView target) throws IOException {
            target.write(source, getLength());
        }

        @Override
        public TypeSerializerSnapshot<byte[]> snapshotConfiguration() {
            return new SerializerSnapshot();
        }
    }

    public static final class SerializerSnapshot extends SimpleTypeSerializerSnapshot<byte[]> {
        public SerializerSnapshot() {
            super(Serializer::new);
        }
    }
}
