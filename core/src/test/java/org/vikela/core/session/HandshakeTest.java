package org.vikela.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.vikela.core.Services;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.model.PublishOptions;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.core.identity.Roster;
import org.vikela.core.identity.RosterLog;
import org.vikela.core.identity.TestGroupKeys;
import org.vikela.core.kernel.DeviceSettings;
import org.vikela.core.platform.Entropy;
import org.vikela.core.platform.Frame;
import org.vikela.core.testing.NetworkObserver;
import org.vikela.core.testing.TestApp;
import org.vikela.core.testing.TestAuthority;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.testing.TestNetwork;
import org.vikela.core.wire.FieldReader;
import org.vikela.core.wire.FieldWriter;

class HandshakeTest {
  private record SentFrame(TestDevice sender, byte[] bytes) {}

  private final TestNetwork network = new TestNetwork(4);
  private final TestAuthority authority = new TestAuthority(network);
  private final TestDevice clinic = network.getDevice(0);
  private final TestDevice worker = network.getDevice(1);
  private final TestDevice carrier = network.getDevice(2);
  private final List<SentFrame> frames = new ArrayList<>();

  HandshakeTest() {
    network.addObserver(
        new NetworkObserver() {
          @Override
          public void onFrameSent(TestDevice sender, TestDevice receiver, Frame frame) {
            frames.add(new SentFrame(sender, frame.bytes()));
          }
        });
  }

  /** The first three are an empty frame, and an entry request and a hello of release 0.3.0. */
  @ParameterizedTest
  @ValueSource(strings = {"", "00", "03010200000102030405060708090a0b", "01", "02", "03"})
  void callerWithoutKeyGetsNoByte(String hex) {
    for (int extraBytes : new int[] {0, 66}) {
      byte[] start = HexFormat.of().parseHex(hex);
      network
          .getRadio()
          .setFrameFilter((sender, frame) -> Arrays.copyOf(start, start.length + extraBytes));
      network.runSessions(worker, clinic);
    }

    assertThat(frames).map(SentFrame::sender).containsExactly(worker, worker);
    assertThat(countErrors(clinic, ProtocolError.NO_GROUP_KEY)).isEqualTo(2);
  }

  @Test
  void calleeWithoutKeyGetsOnlyTheOffer() {
    network
        .getRadio()
        .setFrameFilter((sender, frame) -> sender.equals(worker) ? new byte[] {0} : frame);

    network.runSessions(clinic, worker);

    assertThat(frames).map(SentFrame::sender).containsOnlyOnce(clinic);
    assertThat(countErrors(clinic, ProtocolError.MALFORMED_DATA)).isEqualTo(1);
  }

  @Test
  void noEightBytesOnTheAirRepeatOrComeFromTheRoster() {
    TestDevice newcomer = authority.enrollDevice(DeviceSettings.DEFAULT);
    network.runSessions(newcomer, clinic, worker, newcomer, clinic, newcomer);
    RosterLog log = newcomer.getIdentity().roster().getLog();
    Set<Long> seen = new HashSet<>();
    for (int version = 1; version <= log.getEntryCount(); version++) {
      seen.addAll(listWindows(log.readEntry(version - 1).getEncoded()));
    }

    assertThat(frames).hasSizeGreaterThan(20);
    assertThat(frames).flatMap(frame -> listWindows(frame.bytes())).allMatch(seen::add);
  }

  @Test
  void replayedSessionIsRefused() {
    network.runSessions(worker, clinic);
    Iterator<SentFrame> recording =
        frames.stream().filter(frame -> frame.sender().equals(worker)).toList().iterator();
    network
        .getRadio()
        .setFrameFilter(
            (sender, frame) -> sender.equals(worker) ? recording.next().bytes() : frame);

    network.runSessions(worker, clinic);

    assertThat(countErrors(worker, ProtocolError.AUTHENTICATION_FAILED)).isEqualTo(1);
  }

  @Test
  void memberCannotClaimAnotherIndex() {
    TestApp.sendNote(worker, clinic, "forged");
    rewriteHandshake(
        Handshake.CONFIRMATION,
        payload -> {
          payload[1] = (byte) carrier.getIndex();
          return payload;
        });

    network.runSessions(worker, clinic);

    assertThat(countErrors(clinic, ProtocolError.UNKNOWN_PEER)).isEqualTo(1);
    assertThat(TestApp.readTexts(clinic)).isEmpty();
  }

  @Test
  void channelWithNoCommonVersionStaysClosedAndNotesStillArrive() {
    FileId fileId =
        worker.call(
            services -> TestApp.publishFile(services, new byte[100], PublishOptions.NO_EXPIRY));
    TestApp.sendNote(worker, clinic, "referral");
    rewriteHandshake(
        Handshake.CONFIRMATION,
        payload -> {
          Hello hello = Hello.decode(new FieldReader(payload));
          hello.channels().put(Channel.FILE.getCode(), new VersionRange(8, 9));
          hello.channels().remove(Channel.ROUTING.getCode());
          return hello.encode();
        });

    network.runSessions(worker, clinic);

    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
    assertThat(clinic.read(Services::files).findFile(fileId)).isNull();
  }

  @Test
  void disjointVersionRangesAreReportedAtBothEnds() {
    rewriteHandshake(Handshake.OFFER, payload -> new byte[] {8, 9});

    network.runSessions(worker, clinic);

    assertThat(countErrors(clinic, ProtocolError.UNSUPPORTED_VERSION)).isEqualTo(1);
    assertThat(countErrors(worker, ProtocolError.UNSUPPORTED_VERSION)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void withdrawnHandsetIsToldAndLearnsNoHelloOrKey(boolean replaced, boolean withdrawnDials) {
    ProgramAuthority program = network.getProgram().createAuthority();
    if (replaced) {
      program.replace(
          TestNetwork.createEnrolment(worker.getIndex()),
          new PrivateKeys(new byte[PrivateKeys.SEED_BYTES]).getPublicKeys());
    } else {
      program.revoke(worker.getDeviceId());
    }
    Roster roster = program.getRoster();
    clinic.call(services -> TestAuthority.importRoster(services, roster));
    List<byte[]> plaintexts = new ArrayList<>();
    network
        .getRadio()
        .setFrameFilter(
            new PlaintextFilter(
                clinic,
                worker,
                plaintext -> {
                  plaintexts.add(plaintext);
                  return plaintext;
                }));

    network.runSessions(withdrawnDials ? worker : clinic, withdrawnDials ? clinic : worker);

    byte[] withdrawal = roster.getLog().readEntry(roster.getVersion() - 1).getEncoded();
    assertThat(plaintexts)
        .containsExactly(
            new FieldWriter().writeBytes(Hello.WITHDRAWAL_TAG, withdrawal).toByteArray());
    worker.boot();
    assertThat(worker.read(Services::membership).isWithdrawn()).isTrue();
    assertThat(getKeyGeneration(worker)).isZero();
  }

  @Test
  void discardedIdentityProvesAnotherKey() {
    Entropy entropy = new SplittableRandom(1)::nextBytes;
    PrivateKeys keys = clinic.getIdentity().keys();
    NoiseExchange initiator = NoiseExchange.start(true, keys, entropy);
    NoiseExchange responder = NoiseExchange.start(false, worker.getIdentity().keys(), entropy);
    responder.readMessage(initiator.writeMessage(new byte[0]));
    initiator.readMessage(responder.writeMessage(new byte[0]));

    initiator.discardIdentity();
    responder.readMessage(initiator.writeMessage(new byte[0]));

    assertThat(responder.getPeerKey()).isNotEqualTo(keys.getPublicKeys().agreementKey());
  }

  @Test
  void deviceWithTheEntryButNotTheKeyTellsAWithdrawnCaller() {
    Roster roster = authority.revokeDevice(worker);
    clinic.call(
        services -> {
          services.membership().acceptEntry(roster.getLog().readEntry(roster.getVersion() - 1));
          return services;
        });
    TestApp.sendNote(worker, clinic, "after the revocation");

    network.runSessions(worker, clinic);

    assertThat(worker.read(Services::membership).isWithdrawn()).isTrue();
    assertThat(frames).filteredOn(frame -> frame.sender().equals(clinic)).hasSize(2);
    assertThat(TestApp.readTexts(clinic)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneSessionBridgesSeveralKeyGenerations(boolean olderDials) {
    authority.revokeDevice(carrier, clinic);
    authority.revokeDevice(network.getDevice(3), clinic);
    TestApp.sendNote(worker, clinic, "referral");

    network.runSessions(olderDials ? worker : clinic, olderDials ? clinic : worker);

    worker.boot();
    assertThat(getKeyGeneration(worker)).isEqualTo(2);
    assertThat(TestApp.readTexts(clinic)).containsExactly("referral");
  }

  @Test
  void noCutLetsTheNextKeyReachTheRevokedHandset() {
    boolean cut = true;
    for (int frameCount = 0; cut; frameCount++) {
      TestNetwork fresh = new TestNetwork(3);
      TestAuthority program = new TestAuthority(fresh);
      // These entries fill several frames.
      IntStream.range(0, 40).forEach(index -> program.enrollDevice(DeviceSettings.DEFAULT));
      program.revokeDevice(fresh.getDevice(2), fresh.getDevice(0));
      fresh.getRadio().scheduleCut(frameCount);
      fresh.runSessions(fresh.getDevice(0), fresh.getDevice(1));
      cut = !fresh.getRadio().isCutPending();
      fresh.getRadio().scheduleCut(-1);

      fresh.runSessions(fresh.getDevice(1), fresh.getDevice(2), fresh.getDevice(1));

      assertThat(getKeyGeneration(fresh.getDevice(2))).isZero();
      assertThat(cut || getKeyGeneration(fresh.getDevice(1)) == 1).isTrue();
    }
  }

  @Test
  void copyOfADataDirectoryIsReported() {
    TestDevice copy = network.addDevice(clinic.getIdentity(), DeviceSettings.DEFAULT, 7);

    network.runSessions(copy, clinic);

    assertThat(countErrors(clinic, ProtocolError.DUPLICATE_IDENTITY)).isEqualTo(1);
    assertThat(countErrors(copy, ProtocolError.DUPLICATE_IDENTITY)).isEqualTo(1);
  }

  private void rewriteHandshake(int rewrittenCode, UnaryOperator<byte[]> rewrite) {
    network
        .getRadio()
        .setFrameFilter(
            new SessionProxy(worker, clinic, TestGroupKeys.createCipher(network.getProgram())) {
              @Override
              byte[] rewriteHandshake(TestDevice sender, int code, byte[] payload) {
                return code == rewrittenCode ? rewrite.apply(payload) : payload;
              }

              @Override
              byte[] rewritePlaintext(TestDevice sender, TestDevice receiver, byte[] plaintext) {
                return plaintext;
              }
            });
  }

  private static List<Long> listWindows(byte[] bytes) {
    return IntStream.rangeClosed(0, bytes.length - Long.BYTES)
        .mapToObj(ByteBuffer.wrap(bytes)::getLong)
        .toList();
  }

  private static int getKeyGeneration(TestDevice device) {
    return device.read(services -> services.membership().getGroupCipher().getGeneration());
  }

  private static long countErrors(TestDevice device, ProtocolError error) {
    return device.read(services -> services.status().getErrorLog().getCount(error));
  }
}
