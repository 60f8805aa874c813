package org.vikela.core.message.api;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a note's destination has stated about it.
 *
 * @param statements in ascending order of state, and then of time
 */
public record NoteStatus(List<Statement> statements) {
  public static final NoteStatus NONE = new NoteStatus(List.of());

  /**
   * One statement.
   *
   * @param authorIndex the roster index of the device on which it was made
   * @param wallMillis that device's wall clock then, for display only
   * @param instructions empty once the statement is replaced, or the note is erased
   * @param instructionsErased whether this valid statement had instructions that this device lacks
   * @param followUpDay a date, in days since 1970-01-01
   * @param replacedById the correction that names this statement
   * @param delivered whether the note's sender has confirmed this outcome; set only in an inbox
   * @param followedUp whether the sender has done the follow-up; set only in an outbox
   * @param statedAtIndex the address that made it, if the note was sent onward to that
   * @param sentToIndex the address to which a device has sent the note onward
   */
  public record Statement(
      long id,
      ReferralState state,
      int authorIndex,
      long wallMillis,
      String instructions,
      boolean instructionsErased,
      @Nullable Long followUpDay,
      @Nullable Long replacedById,
      boolean delivered,
      boolean followedUp,
      @Nullable Integer statedAtIndex,
      @Nullable Integer sentToIndex) {}

  /** Returns the statements that no correction names. */
  public List<Statement> listValid() {
    return statements.stream()
        .filter(statement -> statement.replacedById == null)
        .collect(Collectors.toList());
  }

  /** Returns the statements of the note's own destination, which only it can correct. */
  public NoteStatus omitRelayed() {
    return new NoteStatus(
        statements.stream()
            .filter(statement -> statement.statedAtIndex == null)
            .collect(Collectors.toList()));
  }

  /** Returns the addresses to which the note, or a copy of it, was sent onward. */
  public List<Integer> listOnwardAddresses() {
    return statements.stream()
        .flatMap(statement -> Stream.of(statement.statedAtIndex, statement.sentToIndex))
        .filter(Objects::nonNull)
        .distinct()
        .collect(Collectors.toList());
  }

  /** Returns the highest valid state. */
  public @Nullable ReferralState findState() {
    List<Statement> valid = listValid();
    return valid.isEmpty() ? null : valid.get(valid.size() - 1).state;
  }

  /** Returns whether the state is {@code minimum} or subsumes it. */
  public boolean hasReached(ReferralState minimum) {
    ReferralState state = findState();
    return state != null && state.compareTo(minimum) >= 0;
  }

  /** Returns the earliest day of a valid statement whose follow-up is not done. */
  public @Nullable Long findOpenFollowUp() {
    return listValid().stream()
        .filter(statement -> !statement.followedUp)
        .map(Statement::followUpDay)
        .filter(Objects::nonNull)
        .min(Comparator.naturalOrder())
        .orElse(null);
  }
}
