package org.vikela.analysis.reduce;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.analysis.scan.ScannedDevice.RemoteTransfer;
import org.vikela.history.codec.ByteInput;
import org.vikela.history.codec.ByteOutput;

/**
 * The tokens that crossed between two machines in one direction, summed by a short hash of the
 * message id. A collision can hide a forged credit behind another note's lost tokens, but never
 * causes a false violation.
 *
 * @param bitCount the width of the hash
 * @param entries pairs of a hash's difference from the previous one and its token sum
 */
record TokenFlow(int bitCount, byte[] entries) {
  /** At most 1 in 2^26 hash values is in use, which keeps most differences within four bytes. */
  private static final int SPARE_BITS = 26;

  static TokenFlow of(List<RemoteTransfer> transfers) {
    long noteCount = transfers.stream().mapToLong(RemoteTransfer::messageId).distinct().count();
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(noteCount) + SPARE_BITS;
    Map<Long, Long> sums = new TreeMap<>();
    transfers.forEach(
        transfer ->
            sums.merge(
                HashCommon.murmurHash3(transfer.messageId()) >>> (Long.SIZE - bitCount),
                (long) transfer.tokens(),
                Long::sum));
    sums.values().removeIf(sum -> sum == 0);
    ByteOutput output = new ByteOutput();
    long previousHash = 0;
    for (Map.Entry<Long, Long> entry : sums.entrySet()) {
      output.writeLong(entry.getKey() - previousHash);
      output.writeLong(entry.getValue());
      previousHash = entry.getKey();
    }
    return new TokenFlow(bitCount, output.toByteArray());
  }

  /** Returns for how many hashes this flow of credits exceeds {@code debits}. */
  long countExcess(TokenFlow debits) {
    int commonBitCount = Math.min(bitCount, debits.bitCount);
    Map<Long, Long> balances = new HashMap<>();
    addEntries(balances, commonBitCount, 1);
    debits.addEntries(balances, commonBitCount, -1);
    return balances.values().stream().filter(balance -> balance > 0).count();
  }

  private void addEntries(Map<Long, Long> balances, int commonBitCount, int sign) {
    ByteInput input = new ByteInput(entries);
    long hash = 0;
    while (input.hasRemaining()) {
      hash += input.readLong();
      balances.merge(hash >>> (bitCount - commonBitCount), sign * input.readLong(), Long::sum);
    }
  }
}
