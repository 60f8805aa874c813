package org.vikela.core.crowd.transfer;

import java.util.BitSet;
import org.vikela.core.file.content.BlockTree;
import org.vikela.core.file.content.FileLayout;
import org.vikela.core.platform.RadioProfile;

/**
 * Divides a title into equal segments, each of which is broadcast as one burst, and prices them.
 */
public record Segments(FileLayout layout, RadioProfile radio) {
  /** With its parity, a segment takes under one round on the default radio. */
  static final int MAX_BLOCKS = 112;

  private static final double MAX_LOSS = 0.3;
  private static final double MAX_BURST_SECONDS = 40;
  private static final double LOSS_DEVIATIONS = 2.8;

  /** A block with its proof and headers, and the airtime that each frame adds. */
  private static final int FRAME_BYTES = FileLayout.BLOCK_BYTES + 200;

  /** Random parity decodes from about this many more frames than the segment has blocks. */
  private static final int CODING_OVERHEAD_FRAMES = 2;

  public int getCount() {
    return (layout.getBlockCount() + MAX_BLOCKS - 1) / MAX_BLOCKS;
  }

  /** Returns whether this radio can broadcast the title to a crowd. */
  public boolean isBroadcastPossible() {
    return !radio.channel().broadcastNeedsLink()
        && radio.channel().broadcastLoss() <= MAX_LOSS
        && getBroadcastSeconds() <= MAX_BURST_SECONDS
        && layout.getChunkCount() * BlockTree.HASH_BYTES <= FileLayout.BLOCK_BYTES;
  }

  /** Returns the airtime of one segment's burst. */
  public double getBroadcastSeconds() {
    int blockCount = (layout.getBlockCount() + getCount() - 1) / getCount();
    return (double) (blockCount + countParityFrames(blockCount))
        * FRAME_BYTES
        / radio.channel().broadcastBytesPerSecond();
  }

  /** Returns the airtime of one segment in a session. */
  public double getUnicastSeconds() {
    return (double) layout.sizeBytes() / getCount() / radio.link().bytesPerSecond();
  }

  int getFirstBlock(int segment) {
    return (int) ((long) Math.min(segment, getCount()) * layout.getBlockCount() / getCount());
  }

  /** Returns the segments that contain any of {@code blocks}. */
  BitSet listSegments(BitSet blocks) {
    BitSet segments = new BitSet();
    for (int segment = 0; segment < getCount(); segment++) {
      int block = blocks.nextSetBit(getFirstBlock(segment));
      segments.set(segment, block >= 0 && block < getFirstBlock(segment + 1));
    }
    return segments;
  }

  /** Covers the losses of all but a few receivers in a thousand; unicast repairs the rest. */
  int countParityFrames(int blockCount) {
    double loss = Math.min(MAX_LOSS, radio.channel().broadcastLoss());
    double lostCount = blockCount * loss + LOSS_DEVIATIONS * Math.sqrt(blockCount * loss);
    return (int) Math.ceil(lostCount / (1 - loss)) + CODING_OVERHEAD_FRAMES;
  }
}
