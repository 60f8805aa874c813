package org.vikela.core.message.api;

import java.util.Collections;
import java.util.List;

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
}
