package org.vikela.core.message.note;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing hash table of items with 64-bit ids, searchable by a whole id or by its first
 * 32 bits, which is all that an offer carries. It costs 8 to 16 bytes an item.
 */
public final class IdIndex<T> {
  private static final int INITIAL_CAPACITY = 16;
  private static final int FIBONACCI_MULTIPLIER = 0x9e3779b9;

  private final ToLongFunction<T> idFunction;
  private List<@Nullable T> slots = createSlots(INITIAL_CAPACITY);
  private int size;

  public IdIndex(ToLongFunction<T> idFunction) {
    this.idFunction = idFunction;
  }

  public static int getPrefix(long id) {
    return (int) (id >>> Integer.SIZE);
  }

  public int size() {
    return size;
  }

  public @Nullable T find(long id) {
    return slots.get(findSlot(id, -1L));
  }

  /** Returns any item whose id starts with {@code prefix}. */
  public @Nullable T findByPrefix(int prefix) {
    return slots.get(findSlot((long) prefix << Integer.SIZE, -1L << Integer.SIZE));
  }

  /** Adds {@code item}, whose id must be absent. */
  public void add(T item) {
    if (++size * 2 > slots.size()) {
      List<@Nullable T> previous = slots;
      slots = createSlots(previous.size() * 2);
      for (T moved : previous) {
        if (moved != null) {
          insert(moved);
        }
      }
    }
    insert(item);
  }

  /** Removes the item with {@code id}, which must be present. */
  public void remove(long id) {
    size--;
    int slot = findSlot(id, -1L);
    slots.set(slot, null);
    // Later items of the same cluster may have probed past the freed slot.
    for (slot = getNextSlot(slot); slots.get(slot) != null; slot = getNextSlot(slot)) {
      insert(Objects.requireNonNull(slots.set(slot, null)));
    }
  }

  private void insert(T item) {
    slots.set(findSlot(idFunction.applyAsLong(item), -1L), item);
  }

  /** Returns the slot of an item whose masked id is {@code id}, or the first empty one. */
  private int findSlot(long id, long mask) {
    int slot =
        (getPrefix(id) * FIBONACCI_MULTIPLIER) >>> Integer.numberOfLeadingZeros(slots.size() - 1);
    T item = slots.get(slot);
    while (item != null && (idFunction.applyAsLong(item) & mask) != id) {
      slot = getNextSlot(slot);
      item = slots.get(slot);
    }
    return slot;
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (slots.size() - 1);
  }

  private static <T> List<@Nullable T> createSlots(int capacity) {
    return new ArrayList<>(Collections.nCopies(capacity, null));
  }
}
