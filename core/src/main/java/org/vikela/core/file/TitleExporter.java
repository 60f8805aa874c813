package org.vikela.core.file;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.file.catalog.Catalog;
import org.vikela.core.file.catalog.LogId;
import org.vikela.core.file.catalog.PublisherLogs;
import org.vikela.core.file.catalog.Title;
import org.vikela.core.file.content.Manifest;
import org.vikela.core.file.model.FileId;
import org.vikela.core.file.storage.ContentReader;
import org.vikela.core.identity.GroupCipher;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.kernel.RequestRejectedException;
import org.vikela.core.wire.ByteWriter;
import org.vikela.core.wire.FieldWriter;

/** Produces the records of a title file, which a {@link TitleImporter} verifies. */
public final class TitleExporter {
  static final String PURPOSE = "vikela exported catalog page";
  static final int PROGRAM_TAG = 1;
  static final int EXPORTER_TAG = 2;
  static final int INCARNATION_TAG = 3;
  static final int PAGE_TAG = 4;
  static final int SIGNATURE_TAG = 5;
  static final int NONCE_TAG = 6;
  static final int ENTRIES_TAG = 7;
  static final int WALL_TIME_TAG = 8;

  private final Kernel kernel;
  private final Membership membership;
  private final Catalog catalog;
  private final ContentReader reader;

  TitleExporter(Kernel kernel, Membership membership, Catalog catalog, ContentReader reader) {
    this.kernel = kernel;
    this.membership = membership;
    this.catalog = catalog;
    this.reader = reader;
  }

  /**
   * Returns every page of the catalog: an entry verifies only after those before it, and another
   * log may end it. This device countersigns each, as only an enrolled device may relay a page.
   */
  public List<byte[]> exportCatalog() {
    List<byte[]> records = new ArrayList<>();
    PublisherLogs logs = catalog.getLogs();
    Set<LogId.Handset> provedSigners = new HashSet<>();
    for (LogId log : logs.getHeads().keySet()) {
      int sequence = 0;
      while (sequence < logs.getEntryCount(log)) {
        ByteWriter page = new ByteWriter();
        sequence = logs.exportPage(log, sequence, page);
        List<RosterEntry> proof =
            provedSigners.add(log.getHandset()) ? logs.listCutProof(log) : List.of();
        records.add(encodePage(encodeEntries(log, proof), page.toByteArray()));
      }
    }
    return records;
  }

  /** Returns the verified chunk hashes of a stored title, or refuses with {@code CONFLICT}. */
  public byte[] readManifest(FileId id) {
    Title title = catalog.findTitle(id);
    Manifest manifest = title == null ? null : reader.readManifest(title);
    if (manifest == null) {
      throw new RequestRejectedException(
          RequestRejectedException.Reason.CONFLICT,
          "sha256 " + id + " is not whole on this device");
    }
    return manifest.bytes();
  }

  /** Encodes the roster entries that verify a page of {@code log}, and then {@code cutProof}. */
  private byte[] encodeEntries(LogId log, List<RosterEntry> cutProof) {
    ByteWriter entries = new ByteWriter();
    List<RosterEntry> signers =
        Stream.of(
                membership.getSelf(),
                membership.findMember(log.publisherIndex()),
                membership.findPublisherEntry(log.publisherIndex(), log.incarnation()))
            .filter(Objects::nonNull)
            .distinct()
            .map(membership.getRoster()::getSignedEntry)
            .collect(Collectors.toList());
    membership
        .getRoster()
        .addProofs(signers)
        .forEach(entry -> entries.writeBytes(entry.getEncoded()));
    cutProof.forEach(entry -> entries.writeBytes(entry.getEncoded()));
    return entries.toByteArray();
  }

  static byte[] encodeSignedBytes(byte[] page, long wallMillis) {
    return new ByteWriter().writeLong(wallMillis).writeRaw(page).toByteArray();
  }

  private byte[] encodePage(byte[] rosterEntries, byte[] page) {
    long wallMillis = kernel.getClock().getReading().wallMillis();
    byte[] nonce = kernel.getEntropy().nextBytes(GroupCipher.BLOCK_BYTES);
    return new FieldWriter()
        .writeString(PROGRAM_TAG, membership.getProgramId())
        .writeVarint(EXPORTER_TAG, membership.getSelf().index())
        .writeVarint(INCARNATION_TAG, kernel.getIncarnation())
        .writeBytes(NONCE_TAG, nonce)
        .writeBytes(ENTRIES_TAG, membership.getGroupCipher().applyKeyStream(nonce, rosterEntries))
        .writeBytes(PAGE_TAG, page)
        .writeLong(WALL_TIME_TAG, wallMillis)
        .writeBytes(
            SIGNATURE_TAG,
            membership.getPrivateKeys().sign(PURPOSE, encodeSignedBytes(page, wallMillis)))
        .toByteArray();
  }
}
