import { callApi } from '../platform/api.js';

const TONES_HZ = [880, 1175, 880, 1175];
const TONE_S = 0.25;
const VOLUME = 0.4;
const VIBRATION_MS = 1000;
const REMINDER_MS = 300000;

// Keeps an alert from ringing at every poll while the device cannot record that it rang.
const rungKeys = new Set();
const lastUnseen = { index: 0, rungMs: 0 };
let audio = null;

const getKey = (alert) => `${alert.alert_id} ${alert.state}`;

/** Returns false while the browser blocks sound, which it does until the page's first tap. */
function playTones() {
  audio = audio ?? new AudioContext();
  if (audio.state !== 'running') {
    audio.resume();
    return false;
  }
  const context = audio;
  audio = null;
  const oscillator = context.createOscillator();
  const amplifier = context.createGain();
  amplifier.gain.value = VOLUME;
  TONES_HZ.forEach((hertz, index) => oscillator.frequency.setValueAtTime(hertz, context.currentTime + index * TONE_S));
  oscillator.connect(amplifier).connect(context.destination);
  oscillator.onended = () => context.close();
  oscillator.start();
  oscillator.stop(context.currentTime + TONES_HZ.length * TONE_S);
  navigator.vibrate?.(VIBRATION_MS);
  return true;
}

/** Rings for a new urgent note, and again until a person on any member has seen every one. Android has its notifications. */
function ringUnseen(lastIndex) {
  const due = lastIndex > lastUnseen.index || Math.abs(Date.now() - lastUnseen.rungMs) >= REMINDER_MS;
  if (lastIndex === 0 || !due) {
    lastUnseen.index = lastIndex;
  } else if (!window.VikelaAndroid && playTones()) {
    Object.assign(lastUnseen, { index: lastIndex, rungMs: Date.now() });
  }
}

/** Rings once for the alerts for which no page or notification has rung, and for unseen notes, also while the app is locked. */
export async function ringAlerts() {
  const { due: dueAlerts, last_unseen_index: lastUnseenIndex } = await callApi('rings');
  ringUnseen(lastUnseenIndex);
  if (dueAlerts.every((alert) => rungKeys.has(getKey(alert))) || playTones()) {
    await Promise.all(dueAlerts.map(async (alert) => {
      rungKeys.add(getKey(alert));
      await callApi(`rings/${alert.alert_id}`, { method: 'POST' });
      rungKeys.delete(getKey(alert));
    }));
  }
}
