package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.discovery.AdvertCodec;
import org.vikela.core.identity.Hashes;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.identity.Standing;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.MemoryCounter;
import org.vikela.core.platform.MemoryStore;
import org.vikela.core.platform.Platform;
import org.vikela.core.platform.RadioCommand;
import org.vikela.core.platform.RadioEvent;
import org.vikela.core.platform.Reading;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.testing.TestProgram;
import org.vikela.core.wire.ByteWriter;

/**
 * Fixes the bytes of the session layer. Released devices expect them: a change that alters a vector
 * needs a new protocol version, with the old one kept. The exception is a new channel or tagged
 * field, which earlier releases skip.
 */
class GoldenVectorTest {
  private final TestProgram program =
      new TestProgram(1, IntStream.range(0, 3).mapToObj(TestNetwork::createEnrolment).toList());
  private final Properties vectors = new Properties();
  private byte nextEntropyByte;

  GoldenVectorTest() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("golden-vectors.properties")) {
      vectors.load(input);
    }
  }

  @Test
  void signedObjectsMatch() {
    ProgramAuthority authority = program.createAuthority();
    authority.revoke("device-2");
    RosterLog log = authority.getRoster().getLog();

    assertMatches("roster_entry", log.readEntry(3).getEncoded());
    assertMatches("group_key", log.findGroupKey().getEncoded());
    assertMatches("roster_file_sha256", Hashes.computeSha256(authority.encodeRoster()));
  }

  @Test
  void revocationOfAnEarlierReleaseRevokesItsOwnHandset() {
    byte[] encoded = HexFormat.of().parseHex(vectors.getProperty("roster_entry_0_5_0"));
    Membership membership = new Membership(program.getIdentity(1), createKernel());

    membership.acceptEntry(RosterEntry.decode(encoded));

    assertThat(membership.getStanding(2, 1)).isEqualTo(Standing.REVOKED);
  }

  @Test
  void advertMatches() {
    Membership membership = new Membership(program.getIdentity(1), createKernel());

    assertMatches(
        "advert", new AdvertCodec(membership, this::fillEntropy).sealAdvert(0x01020304050607L));
  }

  @Test
  void handshakeAndFirstFrameMatch() {
    Endpoint initiator = new Endpoint(0, createKernel());
    Endpoint responder = new Endpoint(1, createKernel());
    nextEntropyByte = 100;

    responder.handshake.onFrame(initiator.takeFrame("offer"));
    Handshake.Result result = initiator.handshake.onFrame(responder.takeFrame("response"));
    responder.handshake.onFrame(initiator.takeFrame("confirmation"));
    FramePacker packer = new FramePacker(initiator.link, result.keys().outbound());
    for (Channel channel :
        List.of(Channel.WITNESS, Channel.ROSTER, Channel.ROUTING, Channel.MESSAGE, Channel.FILE)) {
      packer.add(new FramePacker.Message(channel, new ByteWriter().writeByte(9), 0, 0));
    }
    packer.flush(2, true, 1_000);
    initiator.takeFrame("frame");
  }

  @Test
  void preparedHandshakeMatchesInAnyOrderOfItsTasks() {
    Endpoint initiator = new Endpoint(0, createKernel());
    Endpoint responder = new Endpoint(1, createKernel());
    nextEntropyByte = 100;

    responder.readPreparedFrame(initiator.takeFrame("offer"), 2);
    Handshake.Result sent = initiator.handshake.onFrame(responder.takeFrame("response"));
    Handshake.Result received = responder.readPreparedFrame(initiator.takeFrame("confirmation"), 1);

    assertThat(received.peer().index()).isZero();
    assertThat(received.keys().inbound().decrypt(sent.keys().outbound().encrypt(new byte[] {9})))
        .containsExactly(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void preparedFrameWithAnAlteredBitIsRefused(boolean altersOffer) {
    Endpoint initiator = new Endpoint(0, createKernel());
    Endpoint responder = new Endpoint(1, createKernel());
    nextEntropyByte = 100;
    byte[] frame = initiator.takeFrame("offer");
    if (!altersOffer) {
      responder.readPreparedFrame(frame, 2);
      initiator.handshake.onFrame(responder.takeFrame("response"));
      frame = initiator.takeFrame("confirmation");
    }
    byte[] altered = frame;
    altered[altered.length - 1] ^= 1;

    assertThatThrownBy(() -> responder.readPreparedFrame(altered, altersOffer ? 0 : 1))
        .isInstanceOf(ProtocolException.class);
  }

  private Kernel createKernel() {
    MemoryStore store = new MemoryStore();
    Kernel kernel =
        new Kernel(
            new Platform(store, new MemoryCounter(), this::fillEntropy),
            DeviceSettings.DEFAULT,
            Kernel.resumeClock(store, new Reading(0, 0, 0, 0)),
            1);
    nextEntropyByte = 0;
    return kernel;
  }

  private void fillEntropy(byte[] bytes) {
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = nextEntropyByte++;
    }
  }

  private void assertMatches(String name, byte[] actual) {

    assertThat(HexFormat.of().formatHex(actual)).as(name).isEqualTo(vectors.getProperty(name));
  }

  private final class Endpoint {
    private final Kernel kernel;
    private final Link link;
    private final Handshake handshake;

    Endpoint(int index, Kernel kernel) {
      this.kernel = kernel;
      link = new Link(new RadioEvent.LinkOpened(0, 0, index == 0));
      handshake = new Handshake(kernel, new Membership(program.getIdentity(index), kernel), link);
    }

    /** Prepares {@code frame} twice, as for a peer that repeats it within one step. */
    Handshake.Result readPreparedFrame(byte[] frame, int expectedTaskCount) {
      List<Runnable> tasks = new ArrayList<>();
      handshake.prepareFrame(frame, tasks);
      handshake.prepareFrame(frame, tasks);
      assertThat(tasks).hasSize(expectedTaskCount);
      Collections.reverse(tasks);
      tasks.forEach(Runnable::run);
      return handshake.onFrame(frame);
    }

    byte[] takeFrame(String vectorName) {
      link.flush(kernel, false);
      RadioCommand.Send send = (RadioCommand.Send) kernel.drainOutput(0).commands().get(0);
      byte[] frame = send.frames().get(0).bytes();
      assertMatches(vectorName, frame);
      return frame;
    }
  }
}
