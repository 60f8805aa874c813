import { callApi } from './api.js';

let digest = null;
let cachedRoster = null;
const requestedIds = new Set();

/**
 * Resolves with the roster, whose `byId` maps ids to entries. It is fetched once for each digest, and for each of
 * `senderIds` that it lacks, whose note is newer than `status`.
 */
export async function loadRoster(status, senderIds = []) {
  if (digest !== status.roster_digest || senderIds.some((id) => id && !cachedRoster.byId.has(id) && !requestedIds.has(id))) {
    const roster = await callApi('roster');
    cachedRoster = { ...roster, byId: new Map(roster.devices.map((entry) => [entry.device_id, entry])) };
    for (const entry of roster.devices) {
      entry.aliases?.forEach((alias) => cachedRoster.byId.set(alias, entry));
    }
    digest = status.roster_digest;
    senderIds.forEach((id) => requestedIds.add(id));
  }
  return cachedRoster;
}

/** Returns whether a note may be addressed to `id`. */
export const isAddressable = (roster, id) => roster.byId.get(id)?.revoked === false;
