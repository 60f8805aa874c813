// Tells whether a user has seen an item of a list.

const MIN_VISIBLE_PX = 200;

let attended = true;

/** Returns false from a lock until the user unlocks this page or navigates in it. Another client may unlock it too. */
export const isAttended = () => attended;

export function setAttended(value) {
  attended = value;
}

/** The events that show that a user is at the screen. */
export const INPUT_EVENTS = ['click', 'keyup', 'touchend', 'wheel'];

/** Returns whether the beginning of `item` is within its pane, and not under the `toolbar`, if there is one. */
export function isInView(item, toolbar) {
  const { top, height } = item.getBoundingClientRect();
  const paneBounds = item.closest('.pane').getBoundingClientRect();
  return !document.hidden && top >= Math.max(paneBounds.top, toolbar?.getBoundingClientRect().bottom ?? 0) - 1
    && top + Math.min(MIN_VISIBLE_PX, height, paneBounds.height / 2) <= paneBounds.bottom;
}
