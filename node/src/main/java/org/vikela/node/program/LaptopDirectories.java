package org.vikela.node.program;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.vikela.core.identity.Delegation;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.PrivateKeys;
import org.vikela.core.identity.ProgramAuthority;
import org.vikela.runtime.store.DurableFiles;
import org.vikela.runtime.store.KeyFile;

/** Creates the programme directories of enrolment teams' laptops. */
public final class LaptopDirectories {
  private LaptopDirectories() {}

  /**
   * Delegates {@code district} to a new key, and writes it with the roster to {@code target}. A
   * crash leaves either a working directory, or no key in it.
   */
  public static Delegation createDirectory(
      ProgramDirectory program,
      String name,
      String district,
      Path target,
      Consumer<String> eventLog)
      throws IOException {
    if (ProgramDirectory.hasKey(target)
        || ProgramDirectory.getRosterFile(target).toFile().exists()) {
      throw new IllegalArgumentException(target + " already holds a programme or a device");
    }
    ProgramAuthority authority = program.loadAuthority();
    Set<String> districts =
        Stream.concat(
                authority.listMembers().stream().map(Member::enrolment),
                new Invitations(program.getPath(), Clock.systemUTC())
                    .listOpenInvitations().stream().map(Invitation::enrolment))
            .map(enrolment -> authority.spellDistrict(enrolment.district()))
            .filter(known -> !known.isEmpty())
            .collect(Collectors.toCollection(TreeSet::new));
    if (district.isEmpty() && !districts.isEmpty()) {
      throw new IllegalArgumentException("the programme has districts; give --district");
    } else if (!district.isEmpty() && !districts.contains(authority.spellDistrict(district))) {
      eventLog.accept(
          "District '"
              + district
              + "' is new. The programme has: "
              + (districts.isEmpty() ? "none" : String.join(", ", districts))
              + ".");
    }
    byte[] seed = KeyFile.generateSeed();
    Delegation delegation =
        authority
            .getDelegationIssuer()
            .grantDelegation(
                name, authority.spellDistrict(district), new PrivateKeys(seed).getPublicKeys());
    byte[] roster = authority.encodeRoster();
    DurableFiles.createDirectories(target);
    DurableFiles.writeAtomically(ProgramDirectory.getRosterFile(target), roster);
    // Headquarters must know of every key that exists, or it could not revoke it.
    program.saveRoster(authority, roster);
    KeyFile.writeSeed(target.resolve(ProgramDirectory.DELEGATED_KEY_FILE), seed);
    return delegation;
  }
}
