package org.vikela.core.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.vikela.core.file.FileFixture.CHUNKS;
import static org.vikela.core.file.FileFixture.CHUNK_BYTES;
import static org.vikela.core.file.FileFixture.MANIFESTS;
import static org.vikela.core.file.FileFixture.assertContent;
import static org.vikela.core.file.FileFixture.callFiles;
import static org.vikela.core.file.FileFixture.flipStoredBit;
import static org.vikela.core.file.FileFixture.getState;
import static org.vikela.core.file.FileFixture.getStatus;
import static org.vikela.core.file.FileFixture.listRows;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.vikela.core.Internals;
import org.vikela.core.file.FileFixture.TestFile;
import org.vikela.core.file.content.BitSets;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.file.content.Piece;
import org.vikela.core.file.model.FileEvent;
import org.vikela.core.file.model.FileState;
import org.vikela.core.file.model.StoredFile;
import org.vikela.core.kernel.Micros;
import org.vikela.core.session.Channel;
import org.vikela.core.session.Session;
import org.vikela.core.testing.TestDevice;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

class CorruptionTest {
  private static final int DIGEST = 1;
  private static final int SUMMARY = 8;
  private static final int FETCH = 11;
  private static final int PIECE = 14;
  private static final int DONE = 15;

  private final FileFixture fixture = new FileFixture(3);
  private final TestDevice publisher = fixture.getDevice(0);
  private final TestDevice holder = fixture.getDevice(1);
  private final TestDevice requester = fixture.getDevice(2);
  private final TestFile file = fixture.publishFile(publisher, 4 * CHUNK_BYTES);
  private final List<Integer> servedChunks = new ArrayList<>();

  @BeforeEach
  void replicateFile() {
    fixture.network.runSessions(publisher, holder);
    fixture.resetCounters();
  }

  @Test
  void corruptStoredChunkIsNeverServedAndIsRepaired() {
    flipStoredBit(publisher, CHUNKS, 2);

    fixture.network.runSessions(publisher, requester);
    assertThat(fixture.payloadBytes).isEqualTo(3 * CHUNK_BYTES);
    assertThat(FileInspector.listFiles(publisher.getStore()))
        .containsExactly(new StoredFile(file.id(), false, false));

    fixture.network.runSessions(holder, publisher, requester);
    assertThat(fixture.payloadBytes).isEqualTo(5 * CHUNK_BYTES);
    assertThat(getState(publisher, file)).isEqualTo(FileState.SAVED);
    assertContent(requester, file);
  }

  @Test
  void appNeverReadsACorruptChunk() {
    flipStoredBit(holder, CHUNKS, 0);

    callFiles(holder, files -> assertThat(files.readContent(file.id(), 0, 1)).isNull());

    assertThat(getState(holder, file)).isEqualTo(FileState.PARTIAL);
  }

  @Test
  void twoDamagedCopiesRepairEachOther() {
    flipStoredBit(publisher, CHUNKS, 0);
    flipStoredBit(holder, CHUNKS, 3);
    callFiles(publisher, files -> files.readContent(file.id(), 0, 1));
    callFiles(holder, files -> files.readContent(file.id(), file.content().length - 1, 1));

    fixture.network.runSessions(publisher, holder);

    assertContent(publisher, file);
    assertContent(holder, file);
  }

  @Test
  void scrubFindsCorruptionThatNobodyReads() {
    flipStoredBit(publisher, CHUNKS, 1);
    fixture.network.runFor(2 * Micros.DAY);

    fixture.network.runSessions(publisher, holder, publisher);

    assertThat(fixture.payloadBytes).isEqualTo(CHUNK_BYTES);
    assertContent(publisher, file);
  }

  @Test
  void corruptManifestIsRebuiltFromTheContent() {
    flipStoredBit(holder, MANIFESTS, 0);
    holder.boot();

    assertContent(holder, file);
    assertThat(fixture.listEvents(holder, FileEvent.CopyLost.class)).isEmpty();
  }

  @Test
  void corruptManifestAndChunkAreBothRepaired() {
    flipStoredBit(holder, MANIFESTS, 0);
    flipStoredBit(holder, CHUNKS, 1);
    holder.boot();
    callFiles(holder, files -> assertThat(files.readContent(file.id(), 0, 1)).isNull());

    fixture.network.runSessions(publisher, holder, publisher);

    assertThat(fixture.payloadBytes).isEqualTo(CHUNK_BYTES);
    assertContent(holder, file);
  }

  @Test
  void corruptReceivedChunkIsRejectedAndFetchedAgain() {
    fixture.runContactUntil(
        requester, publisher, () -> getStatus(requester).usedBytes() >= CHUNK_BYTES);
    holder.call(
        services -> {
          Internals.getSessions(services)
              .register(Channel.FILE, session -> message -> serveOneCorruptChunk(session, message));
          return services;
        });

    fixture.network.runSessions(requester, holder);

    assertThat(servedChunks).containsExactly(1, 2, 3, 1);
    assertContent(requester, file);
  }

  /** A holder in the documented wire format, whose first chunk has a flipped bit. */
  private void serveOneCorruptChunk(Session session, ByteReader message) {
    int type = message.readByte();
    if (type == DIGEST) {
      session.send(
          Channel.FILE, new ByteWriter().writeRaw(new byte[] {SUMMARY, 1, 8, 1, 0, 0, 0, 0, 0, 0}));
    } else if (type == FETCH) {
      message.skipBytes(Long.BYTES + 2);
      BitSet chunks = BitSets.readRuns(message, 4);
      int start = message.readBounded(FileLayout.CHUNK_BYTES);
      FileLayout layout = new FileLayout(file.sizeBytes(), FileFixture.FILE_SCALE);
      for (int chunkIndex : chunks.stream().toArray()) {
        byte[] chunk = Objects.requireNonNull(listRows(holder, CHUNKS).get(chunkIndex).value());
        if (servedChunks.isEmpty()) {
          chunk[chunk.length - 1] ^= 1;
        }
        servedChunks.add(chunkIndex);
        Piece piece = Piece.sliceChunk(layout, chunkIndex, chunk, start, FileLayout.CHUNK_BYTES);
        session.send(
            Channel.FILE,
            piece.writeHeader(new ByteWriter().writeByte(PIECE)).writeRemaining(piece.data()));
        start = 0;
      }
      session.send(Channel.FILE, new ByteWriter().writeByte(DONE).writeBoolean(false).writeByte(0));
    }
  }
}
