import { getElement } from './dom.js';

const PAGE_SIZE = 30;

/**
 * Connects a log's "show older" button. Returns a function from the log's last index to the index
 * after which entries are shown; at least `minimumCount` are.
 */
export function createPager(buttonId) {
  const button = getElement(buttonId);
  let visibleCount = PAGE_SIZE;
  button.addEventListener('click', () => {
    visibleCount += PAGE_SIZE;
    dispatchEvent(new Event('refresh'));
  });
  return (lastIndex, minimumCount = 0) => {
    visibleCount = Math.max(visibleCount, minimumCount);
    button.hidden = lastIndex <= visibleCount;
    return Math.max(0, lastIndex - visibleCount);
  };
}
