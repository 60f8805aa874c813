package org.vikela.core.file.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.vikela.core.identity.Member;
import org.vikela.core.identity.Membership;
import org.vikela.core.identity.Scope;
import org.vikela.core.identity.ScopeSet;
import org.vikela.core.kernel.Kernel;

/**
 * The scopes whose logs a device replicates: those that its roster entry gives it, its {@link
 * FormerDistricts}, and any other of which it has stored a page, as after a move.
 */
public final class CatalogScopes {
  private final Kernel kernel;
  private final Membership membership;
  private final FormerDistricts formerDistricts;
  private final Map<String, Scope> scopesByDistrict = new HashMap<>();
  private final Set<Scope> storedScopes = new TreeSet<>();
  private final Set<Scope> importedScopes = new TreeSet<>();

  CatalogScopes(Kernel kernel, Membership membership) {
    this.kernel = kernel;
    formerDistricts = new FormerDistricts(kernel, membership);
    this.membership = membership;
  }

  /** Returns this device's district, or the nation if it has none. */
  public Scope getOwnScope() {
    return getScope(membership.getSelf());
  }

  /** Returns the scopes that the roster gives this device. */
  public ScopeSet getRosterScopes() {
    return getRosterScopes(membership.getSelf());
  }

  /** Returns the scopes that the roster gives a device; all if it is unknown. */
  public ScopeSet getRosterScopes(int memberIndex) {
    Member member = membership.findMember(memberIndex);
    return member == null ? ScopeSet.ALL : getRosterScopes(member);
  }

  private ScopeSet getRosterScopes(Member member) {
    return ScopeSet.forDevice(member.index(), getScope(member), membership.getSettings());
  }

  public ScopeSet getReplicatedScopes() {
    ScopeSet rosterScopes = getRosterScopes();
    if (rosterScopes.all()) {
      return rosterScopes;
    }
    List<Scope> scopes = new ArrayList<>(storedScopes);
    scopes.addAll(importedScopes);
    scopes.addAll(formerDistricts.listScopes());
    scopes.addAll(rosterScopes.districts());
    return ScopeSet.of(scopes);
  }

  /** Returns whether only other districts list {@code title}. */
  public boolean isForeign(Title title) {
    return !title.isNational() && !getRosterScopes().containsAny(title.getScopes());
  }

  /**
   * Returns whether the logs of {@code scope} have, or may yet get, a live alert for this village.
   */
  public boolean isNeededForAlerts(Scope scope, AlertIndex alerts) {
    return formerDistricts.listScopes().contains(scope)
        || alerts.getIds().stream()
            .map(id -> Objects.requireNonNull(alerts.findAlert(id)))
            .anyMatch(
                alert ->
                    alert.scope().equals(scope)
                        && alert.expiryMicros() > kernel.getClock().getAgeMicros()
                        && alert
                            .statement()
                            .villages()
                            .indexes()
                            .get(membership.getSelf().villageIndex()));
  }

  /** Returns the other districts with stored logs, except those imported since the last load. */
  public List<Scope> listForeignScopes() {
    ScopeSet rosterScopes = getRosterScopes();
    List<Scope> scopes = new ArrayList<>(storedScopes);
    scopes.removeIf(scope -> rosterScopes.containsScope(scope) || importedScopes.contains(scope));
    return scopes;
  }

  /**
   * Replicates {@code scope} until the next load, since a title file's pages precede its titles.
   */
  void addImportedScope(Scope scope) {
    importedScopes.add(scope);
  }

  void addStoredScope(Scope scope) {
    storedScopes.add(scope);
  }

  private Scope getScope(Member member) {
    return scopesByDistrict.computeIfAbsent(member.enrolment().district(), Scope::fromDistrict);
  }
}
