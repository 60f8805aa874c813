import { callApi } from './api.js';
import { loadValue, saveValue } from './storage.js';

// A reset or restored phone reuses inbox indexes, but never within an epoch.
const PAGE_SIZE = 256;

let scannedHead = '';
let unreadPositions = [];
let lastPosition = { index: 0, epoch: 0 };

const getKey = (status) => `read-${status.program_id}`;

/** Release 0.3.0 kept one index, of entries whose epoch is now their incarnation. */
function loadState(status) {
  const index = loadValue(`read-index-${status.incarnation}`, 0);
  return loadValue(getKey(status),
    { index, epoch: status.incarnation, indexesByEpoch: { [status.incarnation]: index } });
}

/** Finds the entries that this browser has not shown, whenever the inbox has changed. */
export async function refreshUnread(status) {
  const head = [status.epoch, status.queues.inbox_count].join();
  if (head === scannedHead) {
    return;
  }
  const state = loadState(status);
  const found = [];
  let position = { index: state.index, epoch: state.epoch };
  let entries;
  do {
    ({ entries } = await callApi(
      `inbox?after=${position.index}&after_epoch=${position.epoch}&limit=${PAGE_SIZE}`));
    for (const entry of entries) {
      position = { index: entry.index, epoch: entry.device_epoch };
      if (position.index > (state.indexesByEpoch[position.epoch] ?? 0)) {
        found.push(position);
      }
    }
  } while (entries.length === PAGE_SIZE);
  [scannedHead, unreadPositions, lastPosition] = [head, found, position];
}

/** Returns the indexes of the unread entries in ascending order. */
export const listUnreadIndexes = () => unreadPositions.map(({ index }) => index);

export function markRead(status) {
  const { indexesByEpoch } = loadState(status);
  for (const { index, epoch } of unreadPositions) {
    indexesByEpoch[epoch] = Math.max(index, indexesByEpoch[epoch] ?? 0);
  }
  saveValue(getKey(status), { ...lastPosition, indexesByEpoch });
  unreadPositions = [];
}
