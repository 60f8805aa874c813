package org.vikela.core.session;

import org.vikela.core.discovery.EnergyUse;

/** What one end of a session may still spend bytes on, in either direction. */
public interface ByteBudget {
  ByteBudget UNLIMITED =
      new ByteBudget() {
        @Override
        public boolean allowsUse(EnergyUse use) {
          return true;
        }

        @Override
        public boolean allowsTitle(long byteCount) {
          return true;
        }

        @Override
        public long getRemainingBytes() {
          return Long.MAX_VALUE;
        }
      };

  /** Uses below {@link EnergyUse#ROUTINE_NOTES} stand for attachments, backlogs and reports. */
  boolean allowsUse(EnergyUse use);

  /** Returns whether {@code byteCount} more bytes of a title fit. */
  boolean allowsTitle(long byteCount);

  /** Returns the bytes that are left for urgent notes, which may be negative. */
  long getRemainingBytes();
}
