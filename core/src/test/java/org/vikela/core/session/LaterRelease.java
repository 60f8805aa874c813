package org.vikela.core.session;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.vikela.core.identity.GroupCipher;
import org.vikela.core.identity.TestGroupKeys;
import org.vikela.core.platform.Frame;
import org.vikela.core.platform.StoreFullException;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

/**
 * Makes the devices with odd indexes send what a later release might: wider version ranges, unknown
 * channels, unknown records on every channel, an unknown field at the end of every hello and
 * record, and the advert of an unknown router.
 */
public final class LaterRelease implements NetworkObserver {
  private static final long UNKNOWN_CHANNEL = 300;
  private static final int UNKNOWN_RECORD = 101;
  private static final int ADDED_VERSION_COUNT = 3;
  private static final byte[] UNKNOWN_FIELDS =
      new FieldWriter().writeLong(900, -1).writeString(901, "a later field").toByteArray();
  private static final List<ProtocolError> FORMAT_ERRORS =
      List.of(
          ProtocolError.MALFORMED_DATA,
          ProtocolError.AUTHENTICATION_FAILED,
          ProtocolError.UNSUPPORTED_VERSION);

  private final TestNetwork network;
  private final GroupCipher cipher;
  private final Map<Set<TestDevice>, PairProxy> proxies = new HashMap<>();
  private final Set<Channel> extendedChannels = EnumSet.noneOf(Channel.class);

  public LaterRelease(TestNetwork network) {
    this.network = network;
    cipher = TestGroupKeys.createCipher(network.getProgram());
  }

  /** Returns the channels on which a record was extended. */
  public Set<Channel> getExtendedChannels() {
    return extendedChannels;
  }

  /** A filter is not told a frame's receiver, so this selects the pair's filter just before. */
  @Override
  public void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {
    network
        .getRadio()
        .setFrameFilter(
            proxies.computeIfAbsent(
                Set.of(sender, receiver), pair -> new PairProxy(sender, receiver)));
  }

  @Override
  public void onStepCompleted(TestDevice device) {
    ProtocolErrorLog log;
    try {
      log = device.read(services -> services.status().getErrorLog());
    } catch (StoreFullException e) {
      // A device that cannot load its state has no link.
      return;
    }
    if (FORMAT_ERRORS.stream().anyMatch(error -> log.getCount(error) > 0)) {
      throw new AssertionError(device + " closed a link: " + log.findLastMessage());
    }
  }

  private static boolean isUpgraded(TestDevice device) {
    return device.getIndex() % 2 == 1;
  }

  private static VersionRange widenRange(VersionRange range) {
    return new VersionRange(range.minimum(), range.maximum() + ADDED_VERSION_COUNT);
  }

  private static byte[] extendHello(Hello hello) {
    Map<Long, VersionRange> channels = new TreeMap<>(hello.channels());
    channels.replaceAll((code, range) -> widenRange(range));
    channels.put(UNKNOWN_CHANNEL, new VersionRange(1, 1));
    return new Hello(
            hello.index(),
            hello.incarnation(),
            hello.rosterVersion(),
            hello.rosterInDoubt(),
            hello.rosterDigest(),
            hello.withdrawalDigest(),
            hello.keyGeneration(),
            channels,
            hello.entries())
        .encode();
  }

  private static byte[] createUnknownAdvert() {
    return new FieldWriter(new ByteWriter().writeByte(1))
        .writeString(1, "later-router")
        .writeBytes(2, UNKNOWN_FIELDS)
        .toByteArray();
  }

  private final class PairProxy extends SessionProxy {
    /** For each sender: how many of its own messages are among the first n that were passed on. */
    private final Map<TestDevice, List<Long>> originalCounts = new HashMap<>();

    PairProxy(TestDevice first, TestDevice second) {
      super(first, second, cipher);
    }

    @Override
    byte[] rewriteHandshake(TestDevice sender, int code, byte[] payload) {
      originalCounts.put(sender, new ArrayList<>(List.of(0L)));
      if (!isUpgraded(sender)) {
        return payload;
      }
      ByteReader reader = new ByteReader(payload);
      ByteWriter extended = new ByteWriter();
      if (code != Handshake.CONFIRMATION) {
        widenRange(VersionRange.read(reader)).write(extended);
      }
      byte[] rest = reader.readRaw(reader.getRemainingBytes());
      FieldReader fields = new FieldReader(rest);
      boolean hasHello = code != Handshake.OFFER && !fields.hasField(Hello.WITHDRAWAL_TAG);
      extended.writeRaw(hasHello ? extendHello(Hello.decode(fields)) : rest);
      return extended.writeRaw(UNKNOWN_FIELDS).toByteArray();
    }

    @Override
    byte[] rewritePlaintext(TestDevice sender, TestDevice receiver, byte[] plaintext) {
      ByteReader reader = new ByteReader(plaintext);
      long status = reader.readVarint();
      long acknowledgedCount = originalCounts.get(receiver).get((int) (status >>> 1));
      ByteWriter frame = new ByteWriter().writeVarint((acknowledgedCount << 1) | (status & 1));
      List<Long> counts = originalCounts.get(sender);
      while (reader.hasRemaining()) {
        long channel = reader.readVarint();
        byte[] message = reader.readBytes();
        long originalCount = counts.get(counts.size() - 1);
        if (isUpgraded(sender)) {
          ByteWriter unknown = new ByteWriter().writeByte(UNKNOWN_RECORD).writeRaw(UNKNOWN_FIELDS);
          frame.writeVarint(UNKNOWN_CHANNEL).writeBytes(message);
          frame.writeVarint(channel).writeSection(unknown);
          counts.addAll(List.of(originalCount, originalCount));
          message = extendMessage(Channel.findByCode(channel), message);
        }
        frame.writeVarint(channel).writeBytes(message);
        counts.add(originalCount + 1);
      }
      return frame.toByteArray();
    }

    private byte[] extendMessage(Channel channel, byte[] message) {
      extendedChannels.add(channel);
      return new ByteWriter()
          .writeRaw(channel == Channel.ROUTING ? createUnknownAdvert() : message)
          .writeRaw(UNKNOWN_FIELDS)
          .toByteArray();
    }
  }
}
