package org.vikela.core.crowd.beacon;

import java.util.ArrayList;
import java.util.List;
import org.vikela.core.identity.Member;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The coordinator's plan for one round.
 *
 * @param deputy the device that takes over if the coordinator misses the next window
 * @param handover whether the deputy takes over in any case
 * @param scanner the device that listens for the whole round, and invites the newcomers it hears
 * @param partnerRound whether devices dial their partners in this round
 */
public record Schedule(
    int deputy, boolean handover, int scanner, boolean partnerRound, List<Assignment> assignments) {
  public static final int MAX_ASSIGNMENTS = 7;

  static Schedule read(ByteReader reader) {
    int deputy = reader.readBounded(Member.MAX_VERSION);
    boolean handover = reader.readBoolean();
    int scanner = reader.readBounded(Member.MAX_VERSION);
    boolean partnerRound = reader.readBoolean();
    List<Assignment> assignments = new ArrayList<>();
    for (int count = reader.readBounded(MAX_ASSIGNMENTS); count > 0; count--) {
      assignments.add(Assignment.read(reader));
    }
    return new Schedule(deputy, handover, scanner, partnerRound, assignments);
  }

  ByteWriter write(ByteWriter writer) {
    writer.writeVarint(deputy).writeBoolean(handover).writeVarint(scanner);
    writer.writeBoolean(partnerRound).writeVarint(assignments.size());
    assignments.forEach(assignment -> assignment.write(writer));
    return writer;
  }
}
