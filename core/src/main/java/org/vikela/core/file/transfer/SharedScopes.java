package org.vikela.core.file.transfer;

import org.jspecify.annotations.Nullable;
import org.vikela.core.file.catalog.CatalogScopes;
import org.vikela.core.identity.ScopeSet;
import org.vikela.core.wire.ByteReader;

/**
 * The scopes that both ends of a session replicate. The ends may disagree on them, as with unequal
 * rosters or release 0.5.0. Their digests then differ, which costs only bytes.
 */
final class SharedScopes {
  private final CatalogScopes scopes;
  private final FileChannel channel;
  private @Nullable ScopeSet statedScopes;
  private @Nullable ScopeSet peerScopes;
  private ScopeSet shared = ScopeSet.ALL;

  SharedScopes(CatalogScopes scopes, FileChannel channel) {
    this.scopes = scopes;
    this.channel = channel;
    updateScopes();
  }

  /** Returns the result of the last {@link #updateScopes}. */
  ScopeSet getScopes() {
    return shared;
  }

  /** Returns whether the peer can have every entry that this device's own district has. */
  boolean includesOwnScope() {
    return shared.containsScope(scopes.getOwnScope());
  }

  void onPeerScopes(ByteReader record) {
    peerScopes = ScopeSet.read(record);
  }

  /** Follows the roster and the peer's statement, and states this end's scopes if they are new. */
  void updateScopes() {
    ScopeSet own = scopes.getReplicatedScopes();
    if (!own.equals(statedScopes != null ? statedScopes : scopes.getRosterScopes())) {
      statedScopes = own;
      channel.sendControl(own.write(RecordType.SCOPES.createRecord()));
    }
    shared =
        own.computeIntersection(
            peerScopes != null
                ? peerScopes
                : scopes.getRosterScopes(channel.getSession().getPeer().index()));
  }
}
