import { LOCALE } from './language.js';
import { translate } from './translate.js';

const SHORT_ID_LENGTH = 8;
const BYTE_UNITS = ['unit.bytes', 'unit.kilobytes', 'unit.megabytes', 'unit.gigabytes', 'unit.terabytes'];
const TIME_UNITS = [['unit.days', 86400], ['unit.hours', 3600], ['unit.minutes', 60]];
const CLOCK_FIELDS = { hour: 'numeric', minute: '2-digit' };
const CLOCK_FORMAT = new Intl.DateTimeFormat(LOCALE, CLOCK_FIELDS);
const TIME_FORMAT = new Intl.DateTimeFormat(LOCALE, { day: 'numeric', month: 'short', ...CLOCK_FIELDS });
const DATE_FORMAT = new Intl.DateTimeFormat(LOCALE, { day: 'numeric', month: 'short', year: 'numeric' });
const DAY_FORMAT = new Intl.DateTimeFormat(LOCALE, { weekday: 'short', day: 'numeric', month: 'short', year: 'numeric', timeZone: 'UTC' });
const MONTH_FORMAT = new Intl.DateTimeFormat(LOCALE, { month: 'long', year: 'numeric', timeZone: 'UTC' });
const MINUTE_MS = 60000;
const DAY_MS = 86400000;

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  const unitIndex = Math.min(BYTE_UNITS.length - 1, exponent);
  return translate(BYTE_UNITS[unitIndex], { count: byteCount / 1000 ** unitIndex });
}

export function formatDuration(seconds) {
  const unit = TIME_UNITS.find(([, length]) => seconds >= 2 * length);
  return unit ? translate(unit[0], { count: Math.round(seconds / unit[1]) }) : translate('unit.minutes', { count: 1 });
}

export function formatTime(timestamp) {
  const date = new Date(timestamp);
  return (date.getFullYear() === new Date().getFullYear() ? TIME_FORMAT : DATE_FORMAT).format(date);
}

/** As formatTime, but leaves out today's date. */
export function formatShortTime(timestamp) {
  const date = new Date(timestamp);
  return date.toDateString() === new Date().toDateString() ? CLOCK_FORMAT.format(date) : formatTime(timestamp);
}

/** Returns the local date, `dayCount` days from now, as the API writes dates. */
export function getToday(dayCount = 0) {
  const now = new Date();
  return new Date(now.getTime() + dayCount * DAY_MS - now.getTimezoneOffset() * MINUTE_MS).toISOString().split('T')[0];
}

export const formatDay = (date) => DAY_FORMAT.format(new Date(date));

export const formatMonth = (month) => MONTH_FORMAT.format(new Date(`${month}-01`));

export const formatPercent = (fraction) => translate('unit.percent', { count: Math.floor(100 * fraction) });

export const formatId = (id) => id.slice(0, SHORT_ID_LENGTH);

export const formatPerson = (name, village) => (village ? translate('person.withVillage', { name, village }) : name);

/** Joins the `parts` that are present into one line. */
export const joinParts = (...parts) => parts.filter(Boolean).join(' · ');
