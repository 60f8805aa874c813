package org.vikela.core.compression;

import java.util.Arrays;

/**
 * Turns a text into decisions, the same way for encoding, decoding and priming. The name in an XML
 * end tag is one bit, and so is a byte that continues an earlier match. Any other byte is a
 * literal. The text need not be XML, or valid UTF-8.
 */
final class TextModel {
  private static final int MIN_MATCH_BYTES = 3;
  private static final int MATCH_TABLE_BITS = 12;
  private static final int MAX_DEPTH = 32;
  private static final int MAX_NAME_BYTES = 255;
  private static final int NO_MATCH = 0;
  private static final int END_TAG_START = ('<' << Byte.SIZE) | '/';

  /** By a match's length: its class in a context. */
  private static final byte[] LENGTH_CLASSES = {0, 1, 1, 2, 3, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 6, 7};

  /** The contexts below this are those of matches. */
  private static final int END_TAG_CONTEXT = 8 * 8 * Mode.COUNT;

  private static final int FIRST_ESCAPE_CONTEXT = END_TAG_CONTEXT + 1;
  private static final int ESCAPE_CONTEXT_BITS = 11;

  private final SymbolTables tables;
  private final BitPredictor predictor;

  /** The dictionary, then the text. */
  private final byte[] history;

  /** By hash of the last bytes: five of those bytes, above the 24-bit position after them. */
  private final long[] matchTable;

  /** The positions of the names of the open elements, as a ring. */
  private final int[] openNames = new int[MAX_DEPTH];

  private int position;
  private long recentBytes;
  private int mode = Mode.TEXT;
  private int matchPosition = NO_MATCH;
  private int matchLength;
  private int depth;
  private int tagStart;

  /** The position of the name of the element that was last opened or closed. */
  private int previousName = NO_MATCH;

  /** Creates the model that has read {@code dictionary}. */
  TextModel(byte[] dictionary) {
    tables = new SymbolTables(dictionary);
    predictor = new BitPredictor(FIRST_ESCAPE_CONTEXT + (1 << ESCAPE_CONTEXT_BITS));
    history = dictionary;
    matchTable = new long[1 << MATCH_TABLE_BITS];
    codeHistory(new RangeCoder.Encoder());
  }

  private TextModel(TextModel primed, byte[] text) {
    tables = primed.tables;
    predictor = new BitPredictor(primed.predictor);
    position = primed.history.length;
    history = Arrays.copyOf(primed.history, position + text.length);
    System.arraycopy(text, 0, history, position, text.length);
    matchTable = primed.matchTable.clone();
  }

  /**
   * Encodes {@code text}, or decodes as many bytes, and returns them. This model stays as it is.
   */
  byte[] codeText(RangeCoder coder, byte[] text) {
    TextModel model = new TextModel(this, text);
    model.codeHistory(coder);
    return Arrays.copyOfRange(model.history, history.length, model.history.length);
  }

  private void codeHistory(RangeCoder coder) {
    while (position < history.length) {
      if ((recentBytes & 0xffff) == END_TAG_START && depth > 0 && codeEndTagName(coder)) {
        appendByte('>');
      } else {
        appendByte(codeByte(coder));
      }
    }
  }

  /**
   * Returns whether the innermost open element's name and {@code >} follow, and appends the name.
   */
  private boolean codeEndTagName(RangeCoder coder) {
    depth--;
    int name = openNames[depth % MAX_DEPTH];
    int maxLength = Math.min(MAX_NAME_BYTES, history.length - position - 1);
    int length = 0;
    int difference = 0;
    long bytes = recentBytes;
    for (; history[name + length] != '>' && history[name + length] != ' '; length++) {
      if (length == maxLength) {
        return false;
      }
      difference |= history[name + length] ^ history[position + length];
      bytes = (bytes << Byte.SIZE) | (history[name + length] & 0xff);
    }
    boolean isEqual = difference == 0 && history[position + length] == '>';
    if (!predictor.codeBit(coder, isEqual, END_TAG_CONTEXT)) {
      return false;
    }
    System.arraycopy(history, name, history, position, length);
    position += length;
    recentBytes = bytes;
    previousName = name;
    boolean matchContinues = matchPosition != NO_MATCH && history[matchPosition + length] == '>';
    matchPosition = matchContinues ? matchPosition + length + 1 : NO_MATCH;
    return true;
  }

  private int codeByte(RangeCoder coder) {
    int value = history[position] & 0xff;
    char[] bounds = tables.getBounds(mode, (int) recentBytes);
    if (matchPosition == NO_MATCH) {
      return codeLiteral(coder, value, bounds, 0);
    }
    int predicted = history[matchPosition] & 0xff;
    int symbol = SymbolTables.getSymbol(predicted);
    int rarity = Integer.numberOfLeadingZeros(bounds[symbol + 1] - bounds[symbol]) - Character.SIZE;
    int lengthClass = LENGTH_CLASSES[Math.min(matchLength, LENGTH_CLASSES.length - 1)];
    int context = (Math.min(rarity, 7) * 8 + lengthClass) * Mode.COUNT + mode;
    if (predictor.codeBit(coder, value == predicted, context)) {
      matchPosition++;
      matchLength++;
      return predicted;
    }
    matchPosition = NO_MATCH;
    return codeLiteral(coder, value, bounds, symbol == SymbolTables.ESCAPE ? 0 : symbol);
  }

  /**
   * The dictionary has few bytes beyond ASCII, so their probabilities are learned from the text.
   */
  private int codeLiteral(RangeCoder coder, int value, char[] bounds, int excluded) {
    int symbol = SymbolTables.getSymbol(value);
    int previous = (int) recentBytes & 0xff;
    // Symbol 0 is excluded whenever no other is, so that byte needs an escape.
    boolean escapes = symbol == SymbolTables.ESCAPE || symbol == 0;
    if (previous < SymbolTables.ESCAPE || !codeEscapedBit(coder, escapes, previous >> 6, 0)) {
      int coded = coder.codeSymbol(escapes ? SymbolTables.ESCAPE : symbol, bounds, excluded);
      if (coded != SymbolTables.ESCAPE) {
        return coded;
      }
    }
    // Within a UTF-8 sequence the previous byte predicts the next.
    int beforePrevious = (int) (recentBytes >>> Byte.SIZE) & 0xff;
    int context = previous >= 0xc0 || beforePrevious >= 0xe0 ? previous : 0;
    int node = 1;
    for (int mask = 0x80; mask > 0; mask >>= 1) {
      node = 2 * node + (codeEscapedBit(coder, (value & mask) != 0, context, node) ? 1 : 0);
    }
    return node & 0xff;
  }

  private boolean codeEscapedBit(RangeCoder coder, boolean bit, int context, int node) {
    int hash =
        (((context << Byte.SIZE) | node) * 0x9e37_79b1) >>> (Integer.SIZE - ESCAPE_CONTEXT_BITS);
    return predictor.codeBit(coder, bit, FIRST_ESCAPE_CONTEXT + hash);
  }

  private void appendByte(int value) {
    history[position++] = (byte) value;
    if (mode == Mode.TAG || value == '<') {
      trackTag(value);
    }
    mode = Mode.getNext(mode, value);
    recentBytes = (recentBytes << Byte.SIZE) | value;
    int key = (int) recentBytes << (Integer.SIZE - Byte.SIZE * MIN_MATCH_BYTES);
    int slot = (int) ((key * 0x9e37_79b9_7f4a_7c15L) >>> (Long.SIZE - MATCH_TABLE_BITS));
    long entry = (recentBytes << 24) | position;
    if (matchPosition == NO_MATCH) {
      findMatch(matchTable[slot], entry, value);
    }
    matchTable[slot] = entry;
  }

  private void findMatch(long candidate, long entry, int value) {
    int length = Long.numberOfTrailingZeros(((candidate ^ entry) >>> 24) | (1L << 40)) >> 3;
    if (length >= MIN_MATCH_BYTES) {
      matchPosition = (int) candidate & 0xff_ffff;
      matchLength = length;
    } else if (tagStart == position - 1
        && previousName != NO_MATCH
        && history[previousName] == (byte) value) {
      // Neighboring questions often share a prefix.
      matchPosition = previousName + 1;
      matchLength = 0;
    }
  }

  private void trackTag(int value) {
    if (value == '<') {
      tagStart = position;
    } else if (value == '>' && history[tagStart] >= 'A') {
      previousName = tagStart;
      if ((recentBytes & 0xff) != '/') {
        openNames[depth % MAX_DEPTH] = tagStart;
        depth++;
      }
    }
  }
}
