// Words where the copies of a note without a receipt are.
import { formatPerson, formatShortTime } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createRow } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';

/** Only a delivered note is green. */
const LOCATION_TONES = { carried: 'neutral', exported: 'neutral' };

export const describeLocationBadge = (note) =>
  note.location && [LOCATION_TONES[note.location] ?? 'warning', translate(`whereabouts.location.${note.location}`)];

/** Returns one line that names the latest taker. */
export function describeTakers(note) {
  const [latest, ...others] = note.taken_by ?? [];
  return latest && translate(others.length > 0 ? 'whereabouts.takers' : 'whereabouts.taker',
    { name: latest.name, time: formatShortTime(latest.taken_at), count: others.length });
}

/** Creates the list of the note's takers and its file, if it has either. */
export function createTakerList(note) {
  const rows = [
    ...(note.taken_by ?? []).map((taker) => [formatPerson(taker.name, taker.village), taker.taken_at]),
    note.exported_at && [translate('whereabouts.file'), note.exported_at],
  ].filter(Boolean);
  return rows.length > 0 && createElement('div.takers',
    createElement('h4.heading', translate('whereabouts.heading')),
    ...rows.map(([name, timestamp]) => createRow(name, createElement('span.time', formatShortTime(timestamp)))));
}
