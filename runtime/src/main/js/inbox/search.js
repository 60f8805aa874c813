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

/** Like searchInbox, but a patient's forms precede the notes that mention her name, and those of workers who share it. */
export async function searchPatientFirst(filters, limit, onProgress) {
  if (!filters?.q) {
    return searchInbox(filters, limit, onProgress);
  }
  let result = { entries: [] };
  for (const match of ['patient', 'content', 'sender']) {
    const earlier = result.entries;
    const listedIndexes = new Set(earlier.map((entry) => entry.index));
    const appendPage = (page) => ({ ...page, entries: [...earlier, ...page.entries.filter((entry) => !listedIndexes.has(entry.index))] });
    result = appendPage(await searchInbox({ ...filters, match }, limit + Math.min(1, earlier.length), (page) => onProgress(appendPage(page))));
    if (result.next_before) {
      break;
    }
  }
  return result;
}

export const setMarks = (entry, marks) => callApi(`${getChangePath(entry)}&gap=${entry.kind === 'gap'}`, { method: 'PATCH', body: marks });
