package org.vikela.core.routing;

/** What a router may know about a copy that this device holds. */
public interface RoutedNote {
  /** Returns the roster index of the sender. */
  int getSender();

  /** Returns the roster index of the destination. */
  int getDestination();

  /** Returns whether the note is urgent, by its own priority or by inheritance. */
  boolean isUrgent();

  /** Returns whether the note is a referral's status, which has a few hundred bytes. */
  default boolean isStatus() {
    return false;
  }

  /** Returns the age clock's value at which the note was sent or, if later, became urgent. */
  long getPriorityStartMicros();

  /** Returns the age clock's value at which the note expires. */
  long getExpiryMicros();

  /** Returns the tokens held here, including the one that a sender keeps. */
  int getTokenCount();
}
