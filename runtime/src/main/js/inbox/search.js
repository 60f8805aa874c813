import { getChangePath } from '../note/note-data.js';
import { callApi, encodeQuery } from '../platform/api.js';

export const URGENT_UNREAD = { unread: true, priority: 'urgent' };

const MAX_PAGE_SIZE = 200;

/**
 * Resolves with the inbox's counts and the newest `limit` entries that match `filters`. `onProgress` gets
 * each partial result, and resolves with whether to go on.
 */
export async function searchInbox(filters, limit, onProgress = () => true) {
  const entries = [];
  let page = {};
  do {
    const pageSize = Math.min(MAX_PAGE_SIZE, limit - entries.length);
    page = await callApi(`inbox/search?${encodeQuery({ ...filters, before: page.next_before, limit: pageSize })}`);
    entries.push(...page.entries.map((entry) => ({ ...entry, direction: 'in' })));
  } while (page.next_before && entries.length < limit && await onProgress({ ...page, entries }));
  return { ...page, entries };
}

/** Like searchInbox, but a patient's notes precede those of the workers who share her name. */
export async function searchContentFirst(filters, limit, onProgress) {
  if (!filters?.q) {
    return searchInbox(filters, limit, onProgress);
  }
  const first = await searchInbox({ ...filters, match: 'content' }, limit, onProgress);
  if (first.next_before) {
    return first;
  }
  const second = await searchInbox({ ...filters, match: 'sender' }, limit + 1, () => onProgress(first));
  const listedIndexes = new Set(first.entries.map((entry) => entry.index));
  return { ...second, entries: [...first.entries, ...second.entries.filter((entry) => !listedIndexes.has(entry.index))] };
}

export const setMarks = (entry, marks) => callApi(`${getChangePath(entry)}&gap=${entry.kind === 'gap'}`, { method: 'PATCH', body: marks });
