package org.vikela.core.message.api;

import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The attachments of one note, in their order.
 *
 * @param pending whether any is still on its way, including one that is not listed yet
 */
public record AttachmentList(List<Item> items, boolean pending) {
  public static final AttachmentList EMPTY = new AttachmentList(Collections.emptyList(), false);

  /**
   * One attachment.
   *
   * @param transferredBytes how much the destination is known to have
   * @param readable whether this device has the whole, verified content
   */
  public record Item(
      AttachmentId id,
      AttachmentDescriptor descriptor,
      AttachmentState state,
      int transferredBytes,
      boolean readable) {}

  public List<String> listNames() {
    return items.stream().map(item -> item.descriptor().name()).collect(Collectors.toList());
  }

  /** Returns whether the sender has announced an attachment whose name is not listed yet. */
  public boolean expectsMore() {
    return pending && !items.isEmpty() && items.get(items.size() - 1).descriptor().hasSuccessor();
  }
}
