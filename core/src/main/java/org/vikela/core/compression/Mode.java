package org.vikela.core.compression;

/** The kind of text at a position, as a state machine over the bytes before it. */
final class Mode {
  static final int TEXT = 0;

  /** After {@code <}, until {@code >}. */
  static final int TAG = 1;

  /** In a number, date or time. */
  static final int DECIMAL = 2;

  /** After a digit and one of the letters a to f, as in a UUID. */
  static final int HEXADECIMAL = 3;

  static final int COUNT = 4;

  private static final byte[] TRANSITIONS = new byte[COUNT << Byte.SIZE];

  static {
    for (int index = 0; index < TRANSITIONS.length; index++) {
      TRANSITIONS[index] = (byte) computeNext(index >> Byte.SIZE, index & 0xff);
    }
  }

  private Mode() {}

  static int getNext(int mode, int value) {
    return TRANSITIONS[(mode << Byte.SIZE) | value];
  }

  private static int computeNext(int mode, int value) {
    // A line feed or comma ends the tag that a comparison such as "<5" seemed to start.
    if (value == '<' || (mode == TAG && value != '>' && value != '\n' && value != ',')) {
      return TAG;
    } else if (value >= '0' && value <= '9') {
      return mode == HEXADECIMAL ? HEXADECIMAL : DECIMAL;
    } else if (mode == TEXT || mode == TAG) {
      return TEXT;
    }
    return value >= 'a' && value <= 'f' ? HEXADECIMAL : value == '-' ? mode : TEXT;
  }
}
