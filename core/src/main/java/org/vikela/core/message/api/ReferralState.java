package org.vikela.core.message.api;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a destination can state about a note. Each state subsumes those before it. */
public enum ReferralState {
  /** It was marked, answered or deleted, perhaps by a program. No person has stated more. */
  HANDLED(10),
  SEEN(20),
  ACCEPTED(30),
  DID_NOT_ARRIVE(40),
  /** The patient has arrived. */
  ARRIVED(50),
  SENT_ONWARD(60),
  COMPLETED(70);

  private final int code;

  ReferralState(int code) {
    this.code = code;
  }

  /** Returns null for the code of a later release. */
  public static @Nullable ReferralState findByCode(long code) {
    return Arrays.stream(values()).filter(state -> state.code == code).findAny().orElse(null);
  }

  /** Returns the number that is stored and sent. */
  public int getCode() {
    return code;
  }

  /** Returns whether the state is about the patient, so that it can be wrong and be corrected. */
  public boolean isOutcome() {
    return code > SEEN.code;
  }
}
