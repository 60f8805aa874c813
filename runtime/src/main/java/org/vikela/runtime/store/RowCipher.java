package org.vikela.runtime.store;

import org.jspecify.annotations.Nullable;
import org.vikela.core.StoreEncryption;
import org.vikela.core.platform.StoreKey;

/**
 * Converts between a device's rows and stored rows, as {@link StoreEncryption} specifies. A value
 * is bound to its stored key. Checksums cover the stored form, so repairs need no key.
 */
final class RowCipher {
  /** Leaves every row as it is stored. */
  static final RowCipher NONE = new RowCipher(null);

  private final @Nullable Aead aead;

  private RowCipher(@Nullable Aead aead) {
    this.aead = aead;
  }

  static RowCipher create(DataKey key) {
    return new RowCipher(new Aead(key.secret(), "vikela rows"));
  }

  StoreKey encryptKey(int tableId, byte[] key) {
    return aead == null || !StoreEncryption.hasSecretKeys(tableId)
        ? new StoreKey(tableId, key)
        : new StoreKey(tableId, aead.encryptDeterministically(key));
  }

  /** Returns null if {@code storedKey} fails authentication. */
  byte @Nullable [] decryptKey(StoreKey storedKey) {
    return aead == null || !StoreEncryption.hasSecretKeys(storedKey.tableId())
        ? storedKey.bytes()
        : aead.decryptBytes(Row.NO_BYTES, storedKey.bytes());
  }

  byte[] encryptValue(StoreKey storedKey, byte[] value) {
    return aead == null || !StoreEncryption.hasSecretValues(storedKey.tableId())
        ? value
        : aead.encryptBytes(KeyEncoding.encodeKey(storedKey), value);
  }

  /** Returns null if {@code storedValue} fails authentication, and cannot be plaintext. */
  byte @Nullable [] decryptValue(StoreKey storedKey, byte[] storedValue) {
    if (aead == null || !StoreEncryption.hasSecretValues(storedKey.tableId())) {
      return storedValue;
    }
    byte[] value = aead.decryptBytes(KeyEncoding.encodeKey(storedKey), storedValue);
    return value == null && StoreEncryption.mayHavePlaintextValues(storedKey.tableId())
        ? storedValue
        : value;
  }

  int getOverheadBytes(int tableId) {
    return encryptsValues(tableId) ? Aead.OVERHEAD_BYTES : 0;
  }

  /** Returns whether this cipher reads no plaintext value of the table. */
  boolean requiresCiphertext(int tableId) {
    return encryptsValues(tableId) && !StoreEncryption.mayHavePlaintextValues(tableId);
  }

  boolean encryptsValues(int tableId) {
    return aead != null && StoreEncryption.hasSecretValues(tableId);
  }
}
