package org.vikela.node.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.vikela.node.client.InboxCursor.Position;

/** The part of a cursor that records what a records system has, which the device can forget. */
final class ForwardingHistory {
  /** A post of {@code kind} about the entry at {@code position}. */
  record Notice(Position position, String kind) {}

  /** Each set of indexes is a deflated {@link BitSet}. */
  record Stored(
      byte[] forwardedIndexes,
      byte[] recoveredIndexes,
      Map<String, byte[]> indexesByForm,
      List<Position> attempted,
      List<Notice> refusedNotices) {}

  private final Runnable changeListener;
  private final BitSet forwardedIndexes = new BitSet();
  private final BitSet recoveredIndexes = new BitSet();
  private final Map<String, BitSet> indexesByForm = new TreeMap<>();
  private final Set<Position> attempted = new LinkedHashSet<>();
  private final Set<Notice> refusedNotices = new LinkedHashSet<>();

  ForwardingHistory(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  void loadStored(Stored stored) throws IOException {
    forwardedIndexes.or(decodeIndexes(stored.forwardedIndexes));
    recoveredIndexes.or(decodeIndexes(stored.recoveredIndexes));
    for (Map.Entry<String, byte[]> form : stored.indexesByForm.entrySet()) {
      indexesByForm.put(form.getKey(), decodeIndexes(form.getValue()));
    }
    attempted.addAll(stored.attempted);
    refusedNotices.addAll(stored.refusedNotices);
  }

  Stored toStored() throws IOException {
    Map<String, byte[]> forms = new TreeMap<>();
    for (Map.Entry<String, BitSet> form : indexesByForm.entrySet()) {
      forms.put(form.getKey(), encodeIndexes(form.getValue()));
    }
    return new Stored(
        encodeIndexes(forwardedIndexes),
        encodeIndexes(recoveredIndexes),
        forms,
        listAttempted(),
        listRefusedNotices());
  }

  /** Removes the records of the entry that had the index of {@code entry} before a restore. */
  void clearIndex(Position entry) {
    forwardedIndexes.clear(getIndex(entry));
    indexesByForm.values().forEach(indexes -> indexes.clear(getIndex(entry)));
    changeListener.run();
  }

  /** Returns whether the last post of the index of {@code entry} had {@code recovered} set. */
  boolean wasPostedAsRecovered(Position entry) {
    return recoveredIndexes.get(getIndex(entry));
  }

  void setPostedAsRecovered(Position entry, boolean recovered) {
    notifyIf(wasPostedAsRecovered(entry) != recovered);
    recoveredIndexes.set(getIndex(entry), recovered);
  }

  /** Returns whether {@code entry} has had the {@code forwarded} mark. */
  boolean wasForwarded(Position entry) {
    return forwardedIndexes.get(getIndex(entry));
  }

  void addForwarded(Position entry) {
    notifyIf(!wasForwarded(entry));
    forwardedIndexes.set(getIndex(entry));
    setAttempted(entry, false);
  }

  /**
   * Records that {@code entry} was posted, and is a submission of the form with {@code contentKey}.
   */
  void addSubmission(Position entry, String contentKey) {
    notifyIf(!hasSubmission(entry, contentKey));
    indexesByForm.computeIfAbsent(contentKey, key -> new BitSet()).set(getIndex(entry));
  }

  boolean hasSubmission(Position entry, String contentKey) {
    BitSet indexes = indexesByForm.get(contentKey);
    return indexes != null && indexes.get(getIndex(entry));
  }

  /**
   * Returns whether an OpenRosa server may have {@code entry}, which is not marked as forwarded.
   */
  boolean wasAttempted(Position entry) {
    return attempted.contains(entry);
  }

  void setAttempted(Position entry, boolean isAttempted) {
    notifyIf(isAttempted ? attempted.add(entry) : attempted.remove(entry));
  }

  List<Position> listAttempted() {
    return List.copyOf(attempted);
  }

  void setRefused(Notice notice, boolean refused) {
    notifyIf(refused ? refusedNotices.add(notice) : refusedNotices.remove(notice));
  }

  List<Notice> listRefusedNotices() {
    return List.copyOf(refusedNotices);
  }

  private void notifyIf(boolean changed) {
    if (changed) {
      changeListener.run();
    }
  }

  private static int getIndex(Position entry) {
    return Math.toIntExact(entry.index());
  }

  private static byte[] encodeIndexes(BitSet indexes) throws IOException {
    try (InputStream input =
        new DeflaterInputStream(new ByteArrayInputStream(indexes.toByteArray()))) {
      return input.readAllBytes();
    }
  }

  private static BitSet decodeIndexes(byte[] encoded) throws IOException {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(encoded))) {
      return BitSet.valueOf(input.readAllBytes());
    }
  }
}
