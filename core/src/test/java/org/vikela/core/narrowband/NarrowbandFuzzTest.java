package org.vikela.core.narrowband;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.vikela.core.Internals;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Channel;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/** Runs seeded inputs; with {@code JAZZER_FUZZ=1}, fuzzes the one selected method. */
class NarrowbandFuzzTest {
  private static final int HOSTILE_STATION_ID = 7;
  private static final List<Channel> CHANNELS =
      List.of(Channel.ROUTING, Channel.ALERT, Channel.MESSAGE, Channel.ROSTER, Channel.WITNESS);

  @Test
  void aTruncatedAlteredOrForeignFrameChangesNoLaterFrame() {
    List<String> expected = runTransfers((frame, random) -> List.of());
    NarrowbandFixture foreign = new NarrowbandFixture(2);
    List<byte[]> foreignFrames = new ArrayList<>();
    foreign.channel.setListener((sender, frame) -> foreignFrames.add(frame));
    foreign.sendReferral(foreign.post, foreign.clinic, 3_000);
    foreign.connectPath(0, foreign.post, foreign.clinic);

    List<String> actual =
        runTransfers(
            (frame, random) -> {
              byte[] altered = frame.clone();
              altered[random.nextInt(frame.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
              return List.of(
                  altered,
                  Arrays.copyOf(frame, random.nextInt(frame.length)),
                  foreignFrames.get(random.nextInt(foreignFrames.size())));
            });

    assertThat(actual).hasSizeGreaterThan(100).isEqualTo(expected);
  }

  /** A repeated frame looks like another pair's, so it may delay a transmission. */
  @Test
  void repeatedFramesLoseAndDuplicateNothing() {
    List<byte[]> recorded = new ArrayList<>();
    runTransfers(
        (frame, random) -> {
          recorded.add(frame);
          return List.of(recorded.get(random.nextInt(recorded.size())));
        });
  }

  /** A stolen handset has the key of the tags, so its frames reach the link and the handshake. */
  @MethodSource("listInputs")
  @FuzzTest
  void survivesFramesWithValidTags(byte[] input) {
    NarrowbandFixture fixture = new NarrowbandFixture();
    List<byte[]> clinicFrames = new ArrayList<>();
    fixture.channel.setListener(
        (sender, frame) -> {
          if (sender.equals(fixture.clinic)) {
            clinicFrames.add(frame);
          }
        });
    fixture.connectPath(0, fixture.post, fixture.clinic);
    byte[] beacon = clinicFrames.get(clinicFrames.size() - 1);
    int clinicId = new ByteReader(Arrays.copyOfRange(beacon, 1, beacon.length)).readInt();
    FrameAuthenticator authenticator =
        fixture.worker.read(services -> Modems.createAuthenticator(services.membership()));

    long counter = 0;
    for (byte[] part : splitInput(input)) {
      // A malformed frame may have closed the link, so each fourth has a new one.
      long generation = 1 + counter / 4;
      ByteWriter invite = new ByteWriter().writeByte(FrameType.INVITE.encodeFirstByte(0));
      invite.writeInt(HOSTILE_STATION_ID).writeInt(clinicId).writeVarint(generation);
      ByteWriter context = new ByteWriter().writeInt(HOSTILE_STATION_ID).writeInt(clinicId);
      context.writeVarint(generation).writeVarint(++counter);
      ByteWriter content = new ByteWriter().writeByte(part[0] * 16).writeFixed(counter, 2);
      content.writeRaw(part, 1, part.length - 1);
      for (byte[] frame :
          List.of(
              authenticator.sealFrame(invite, FrameAuthenticator.NO_CONTEXT, 0),
              authenticator.sealFrame(content, context.toByteArray(), 0),
              authenticator.sealFrame(content, FrameAuthenticator.NO_CONTEXT, 0))) {
        fixture.channel.injectFrame(fixture.clinic, frame);
        fixture.network.runFor(Micros.SECOND);
      }
    }

    verifyReferralArrives(fixture);
  }

  @MethodSource("listInputs")
  @FuzzTest
  void survivesRecordsFromAnEnrolledGateway(byte[] input) {
    NarrowbandFixture fixture = new NarrowbandFixture();
    fixture.farPost.call(
        services -> {
          Internals.getSessions(services)
              .register(
                  Channel.ALERT,
                  session -> {
                    for (byte[] part : splitInput(input)) {
                      session.send(
                          CHANNELS.get(Math.floorMod(part[0], CHANNELS.size())),
                          new ByteWriter().writeRaw(part, 1, part.length - 1));
                    }
                    return message -> {};
                  });
          return services;
        });
    fixture.connectPath(0, fixture.farPost, fixture.clinic, fixture.post);

    verifyReferralArrives(fixture);
  }

  /** Most bytes are small, as codes, counts and lengths are. */
  static Stream<byte[]> listInputs() {
    SplittableRandom random = new SplittableRandom(1);
    return IntStream.range(0, 20)
        .mapToObj(
            count -> {
              byte[] input = new byte[400];
              for (int index = 0; index < input.length; index++) {
                input[index] = (byte) random.nextInt(1 << random.nextInt(1, 9));
              }
              return input;
            });
  }

  /** Each part has at least one byte, and follows a byte of its length. */
  private static List<byte[]> splitInput(byte[] input) {
    List<byte[]> parts = new ArrayList<>();
    for (int offset = 0; offset + 1 < Math.min(input.length, 4_096); ) {
      int end = Math.min(input.length, offset + 2 + (input[offset] & 0x7f));
      parts.add(Arrays.copyOfRange(input, offset + 1, end));
      offset = end;
    }
    return parts;
  }

  private static void verifyReferralArrives(NarrowbandFixture fixture) {
    long noteId = fixture.sendReferral(fixture.post, fixture.clinic, 1_000);
    fixture.waitUntilDelivered(fixture.post, noteId, 2 * Micros.HOUR);
    assertThat(TestApp.readInbox(fixture.clinic)).hasSize(1);
  }

  /**
   * Moves notes in both directions, through a restart. Both ends also hear what {@code injector}
   * makes of each frame. Returns the frames that they sent.
   */
  private static List<String> runTransfers(
      BiFunction<byte[], SplittableRandom, List<byte[]>> injector) {
    NarrowbandFixture fixture = new NarrowbandFixture();
    List<TestDevice> ends = List.of(fixture.post, fixture.clinic);
    SplittableRandom random = new SplittableRandom(1);
    List<String> frames = new ArrayList<>();
    fixture.channel.setListener(
        (sender, frame) -> {
          frames.add(HexFormat.of().formatHex(frame));
          for (byte[] injected : injector.apply(frame, random)) {
            fixture
                .network
                .getQueue()
                .scheduleAfter(
                    1, () -> ends.forEach(end -> fixture.channel.injectFrame(end, injected)));
          }
        });
    fixture.channel.connectPair(fixture.post, fixture.clinic, 0.1);
    for (int index = 0; index < 6; index++) {
      fixture.sendReferral(ends.get(index % 2), ends.get(1 - index % 2), 4_000);
      fixture.network.runFor(Micros.MINUTE);
      if (index == 3) {
        fixture.clinic.boot();
      }
    }
    fixture.network.runFor(3 * Micros.HOUR);
    ends.forEach(end -> assertThat(TestApp.readInbox(end)).hasSize(3));
    return frames;
  }
}
