package org.vikela.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.analysis.HistoryBuilder.BODY_DIGEST;
import static org.vikela.analysis.HistoryBuilder.CARRIER;
import static org.vikela.analysis.HistoryBuilder.DESTINATION;
import static org.vikela.analysis.HistoryBuilder.SECOND_CARRIER;
import static org.vikela.analysis.HistoryBuilder.SENDER;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.vikela.analysis.finding.Rule;
import org.vikela.analysis.reduce.Reduction;
import org.vikela.analysis.scan.DeviceResult;
import org.vikela.analysis.scan.InboxEntry;
import org.vikela.history.CommitEvent;
import org.vikela.history.CommitEvent.OutboxState;
import org.vikela.history.CommitEvent.TokenCause;
import org.vikela.history.CommitEvent.TokensChanged;
import org.vikela.history.codec.RecordCodec;
import org.vikela.history.codec.ValueCodec;
import org.vikela.scenario.FaultKind;

/** Violations that span machines are found in the reductions too. */
class ReductionTest extends CheckFixture {
  @Test
  void detectsAnAlteredBodyWhoseFingerprintSharesItsLow16Bits() {
    short expected = (short) InboxEntry.computeFingerprint(1, BODY_DIGEST);
    int alteredDigest =
        IntStream.iterate(BODY_DIGEST + 1, digest -> digest + 1)
            .filter(digest -> (short) InboxEntry.computeFingerprint(1, digest) == expected)
            .findFirst()
            .orElseThrow();
    history.saveNote(1, 1);
    history.addCommit(
        DESTINATION,
        2,
        new CommitEvent.NoteShown(
            1, 1, SENDER, 1, 1, alteredDigest, CommitEvent.StatedAge.UNKNOWN));
    history.reportOutcome(1, 3, OutboxState.DELIVERED);

    assertViolation(Rule.AT_MOST_ONCE, "different id or body");
  }

  @Test
  void detectsAForgedTokenWhoseHashSharesItsHigh16BitsWithALostOne() {
    long forgedId =
        LongStream.iterate(2, id -> id + 1)
            .filter(id -> HashCommon.murmurHash3(id) >>> 48 == HashCommon.murmurHash3(1L) >>> 48)
            .findFirst()
            .orElseThrow();
    history.saveNote(1, 200);
    history.addCommit(SENDER, 201, new TokensChanged(1, 2, TokenCause.GIVEN, CARRIER));
    history.addCommit(CARRIER, 202, new TokensChanged(forgedId, 1, TokenCause.RECEIVED, SENDER));

    assertViolation(Rule.COPIES, "debited");
  }

  @ParameterizedTest
  @CsvSource({"100, true", "160, false"})
  void onlyTheOutagesOfItsHoldersExcuseAnExpiredCopy(double outageHours, boolean leaked) {
    history.saveNote(1, 1);
    history.giveTokens(1, 2, 1);
    history.reportOutcome(1, 73, OutboxState.EXPIRED_UNCONFIRMED);
    history.addFault(CARRIER, 3, FaultKind.CRASH, outageHours);
    history.addCommit(
        CARRIER, outageHours + 4, new TokensChanged(1, 0, TokenCause.GIVEN, SECOND_CARRIER));
    history.addCommit(
        SECOND_CARRIER, outageHours + 5, new TokensChanged(1, 1, TokenCause.RECEIVED, CARRIER));

    if (leaked) {
      assertViolation(Rule.REPORTING, "carrier-2: still holds");
    } else {
      assertNoViolation();
    }
  }

  /** Both versions lack the devices' utilities, and version 4 the last two lists. */
  @ParameterizedTest
  @CsvSource({"4, 2", "5, 0"})
  void readsEarlierVersions(int version, int missingListCount) throws IOException {
    ValueCodec omitted = new ValueCodec((value, output) -> {}, input -> input);
    RecordCodec<Reduction> codec =
        new RecordCodec<>(List.of(Reduction.class), Map.of(DeviceResult.Utilities.class, omitted));
    List<Path> directories = history.reduceOutputs(directory);
    for (Path reduced : directories) {
      Path file = reduced.resolve(Reduction.FILE_NAME);
      byte[] content = codec.encodeAll(List.of(Reduction.read(file)));
      try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
        output.write(version);
        output.write(content, 0, content.length - missingListCount);
      }
    }

    assertThat(HistoryBuilder.checkOutputs(directories).exitCode()).isZero();
  }
}
