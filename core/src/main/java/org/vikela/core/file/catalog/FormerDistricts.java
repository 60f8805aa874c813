package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.vikela.core.file.model.Alert;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.RosterEntry;
import org.vikela.core.identity.Scope;
import org.vikela.core.kernel.Kernel;
import org.vikela.core.platform.Table;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The districts that this device has left while it stayed in its village. Their logs can have
 * alerts for that village, so it replicates them for an alert's default lifetime.
 */
final class FormerDistricts {
  /**
   * By the id of this device's latest roster entry in such a district: the age clock's deadline.
   */
  private static final Table DEADLINES = new Table(1077, "former_district");

  private final Kernel kernel;
  private final Membership membership;
  private final Map<Scope, Long> deadlineMicrosByScope = new TreeMap<>();

  FormerDistricts(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    this.membership = membership;
    updateDeadlines();
    membership.addListener(
        member -> {
          if (member.index() == membership.getSelf().index()) {
            updateDeadlines();
          }
        });
  }

  List<Scope> listScopes() {
    List<Scope> scopes = new ArrayList<>();
    deadlineMicrosByScope.forEach(
        (scope, deadlineMicros) -> {
          if (deadlineMicros > kernel.getClock().getAgeMicros()) {
            scopes.add(scope);
          }
        });
    return scopes;
  }

  private void updateDeadlines() {
    Member self = membership.getSelf();
    Scope ownScope = Scope.fromDistrict(self.enrolment().district());
    deadlineMicrosByScope.clear();
    for (RosterEntry entry : membership.getRoster().listEntries(self.index())) {
      Scope scope = Scope.fromDistrict(entry.getMember().enrolment().district());
      if (!scope.coversScope(ownScope) && entry.getMember().villageIndex() == self.villageIndex()) {
        deadlineMicrosByScope.computeIfAbsent(scope, absent -> loadDeadlineMicros(entry));
      }
    }
  }

  private long loadDeadlineMicros(RosterEntry entry) {
    byte[] key = new ByteWriter().writeLong(entry.getId()).toByteArray();
    byte[] row = kernel.getTransaction().get(DEADLINES, key);
    if (row == null) {
      row =
          new ByteWriter()
              .writeLong(kernel.getClock().getAgeMicros() + Alert.DEFAULT_TTL_MICROS)
              .toByteArray();
      kernel.getTransaction().writeDeferred(DEADLINES, key, row);
    }
    return new ByteReader(row).readLong();
  }
}
