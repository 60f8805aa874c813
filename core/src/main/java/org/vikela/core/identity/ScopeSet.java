package org.vikela.core.identity;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.vikela.core.wire.ByteReader;
import org.vikela.core.wire.ByteWriter;

/**
 * The scopes that a device replicates, or that two devices share. It always contains the nation.
 *
 * <p>The encoding is 0 for all, or else one more than the count of districts, and their tags.
 *
 * @param all whether it contains every district, later ones included
 * @param districts in order; empty if {@code all}
 */
public record ScopeSet(boolean all, List<Scope> districts) {
  public static final ScopeSet ALL = new ScopeSet(true, List.of());

  private static final int MAX_DISTRICT_COUNT = 1 << 12;

  public static ScopeSet of(Collection<Scope> scopes) {
    TreeSet<Scope> districts = new TreeSet<>(scopes);
    districts.remove(Scope.NATION);
    return new ScopeSet(false, List.copyOf(districts));
  }

  /** Returns what a device of {@code scope} replicates. A hub, or one in no district, has all. */
  public static ScopeSet forDevice(int deviceIndex, Scope scope, ProgramSettings settings) {
    boolean all = scope.isNational();
    for (Hub hub : settings.hubs()) {
      all |= hub.deviceIndex() == deviceIndex;
    }
    return all ? ALL : new ScopeSet(false, List.of(scope));
  }

  public static ScopeSet read(ByteReader reader) {
    int code = reader.readBounded(MAX_DISTRICT_COUNT);
    List<Scope> districts = new ArrayList<>();
    while (districts.size() < code - 1) {
      districts.add(new Scope(reader.readBounded(Scope.MAX_TAG)));
    }
    return code == 0 ? ALL : of(districts);
  }

  public ByteWriter write(ByteWriter writer) {
    writer.writeVarint(all ? 0 : districts.size() + 1L);
    districts.forEach(district -> writer.writeVarint(district.tag()));
    return writer;
  }

  public boolean containsScope(Scope scope) {
    return all || scope.isNational() || districts.contains(scope);
  }

  public boolean containsAny(List<Scope> scopes) {
    for (int index = 0; index < scopes.size(); index++) {
      if (containsScope(scopes.get(index))) {
        return true;
      }
    }
    return false;
  }

  public ScopeSet computeIntersection(ScopeSet other) {
    if (all || equals(other)) {
      return other;
    }
    List<Scope> shared = new ArrayList<>(districts);
    shared.removeIf(district -> !other.containsScope(district));
    return new ScopeSet(false, List.copyOf(shared));
  }
}
