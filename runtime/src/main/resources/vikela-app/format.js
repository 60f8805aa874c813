const BYTE_UNITS = ['B', 'kB', 'MB', 'GB', 'TB'];
const TIME_UNITS = [['days', 86_400], ['hours', 3_600], ['minutes', 60]];
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, {
  day: 'numeric', month: 'short', hour: 'numeric', minute: '2-digit',
});

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  const unitIndex = Math.min(BYTE_UNITS.length - 1, exponent);
  return `${Number((byteCount / 1000 ** unitIndex).toFixed(1))} ${BYTE_UNITS[unitIndex]}`;
}

export function formatDuration(seconds) {
  const unit = TIME_UNITS.find(([, length]) => seconds >= 2 * length);
  return unit ? `${Math.round(seconds / unit[1])} ${unit[0]}` : 'a minute';
}

export const formatTime = (timestamp) => TIME_FORMAT.format(new Date(timestamp));

export const formatPercent = (fraction) => `${Math.floor(100 * fraction)}%`;

export const formatCount = (count, noun) => `${count} ${noun}${count === 1 ? '' : 's'}`;

const foldText = (text) => text.normalize('NFD').replace(/\p{M}/gu, '').toLowerCase();

/** Returns whether `text` has every word of `query`, ignoring case and accents. */
export function matchesQuery(text, query) {
  const folded = foldText(text);
  return foldText(query).split(/\s+/).every((word) => folded.includes(word));
}
