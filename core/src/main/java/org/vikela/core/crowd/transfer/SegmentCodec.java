package org.vikela.core.crowd.transfer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.vikela.core.crowd.beacon.Assignment;
import org.vikela.core.file.transfer.BlockExchange;
import org.vikela.core.platform.Frame;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * Turns a segment into a burst and back. Nothing here is trusted: the file store verifies the
 * manifest against the signed catalog, and each received or recovered block against the manifest.
 */
final class SegmentCodec {
  /** Parity does not cover the manifest, so it is repeated. */
  private static final int MANIFEST_COPIES = 3;

  private final BlockExchange blocks;

  SegmentCodec(BlockExchange blocks) {
    this.blocks = blocks;
  }

  /** Returns no frames if the manifest or a block is missing or corrupt. */
  List<Frame> encodeSegment(
      TitleCatalog.Entry title, Assignment assignment, SplittableRandom random) {
    int segment = assignment.target();
    int firstBlock = title.segments().getFirstBlock(segment);
    int blockCount = title.segments().getFirstBlock(segment + 1) - firstBlock;
    byte[] manifest = blocks.exportManifest(title.key());
    if (manifest == null || blockCount == 0) {
      return new ArrayList<>();
    }
    Frame manifestFrame =
        new Frame(
            FrameType.MANIFEST.createFrame(assignment).writeRaw(manifest).toByteArray(), 0, 0);
    List<Frame> frames = new ArrayList<>(Collections.nCopies(MANIFEST_COPIES, manifestFrame));
    List<Symbol> sources = new ArrayList<>();
    for (int position = 0; position < blockCount; position++) {
      Frame block = blocks.readBlock(title.key(), firstBlock + position);
      if (block == null) {
        return new ArrayList<>();
      }
      sources.add(Symbol.createSource(position, block.bytes()));
      frames.add(
          createFrame(
              FrameType.BLOCK.createFrame(assignment).writeVarint(position), block.bytes(), block));
    }
    Frame longestBlock = frames.get(MANIFEST_COPIES);
    for (int count = title.segments().countParityFrames(blockCount); count > 0; count--) {
      Symbol parity = Symbol.createParity(sources, random);
      ByteWriter header =
          FrameType.PARITY.createFrame(assignment).writeBytes(parity.mask().toByteArray());
      frames.add(createFrame(header, parity.data(), longestBlock));
    }
    return frames;
  }

  /** Stores the blocks of {@code segment} that {@code frames} contain or determine. */
  void decodeSegment(TitleCatalog.Entry title, int segment, List<BroadcastFrame> frames) {
    Segments segments = title.segments();
    ParityDecoder decoder =
        new ParityDecoder(segments.getFirstBlock(segment + 1) - segments.getFirstBlock(segment));
    for (BroadcastFrame frame : frames) {
      ByteReader body = frame.body();
      if (frame.type() == FrameType.BLOCK) {
        decoder.addSymbol(
            Symbol.createSource(body.readBounded(Segments.MAX_BLOCKS - 1), readRest(body)));
      } else if (frame.type() == FrameType.PARITY) {
        BitSet mask =
            BitSet.valueOf(body.readRaw(body.readBounded(Segments.MAX_BLOCKS / Byte.SIZE)));
        decoder.addSymbol(new Symbol(mask, readRest(body)));
      } else if (frame.type() == FrameType.MANIFEST && !blocks.hasManifest(title.key())) {
        blocks.importManifest(title.key(), readRest(body));
      }
    }
    blocks.acceptBlocks(title.key(), decoder.decodeBlocks());
  }

  /** Charges the frame the padding and payload of {@code block}. */
  private static Frame createFrame(ByteWriter header, byte[] data, Frame block) {
    int payloadBytes = Math.min(block.payloadBytes(), data.length + block.paddingBytes());
    return new Frame(header.writeRaw(data).toByteArray(), block.paddingBytes(), payloadBytes);
  }

  private static byte[] readRest(ByteReader body) {
    return body.readRaw(body.getRemainingBytes());
  }
}
