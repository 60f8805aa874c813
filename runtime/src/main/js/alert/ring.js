import { callApi } from '../platform/api.js';

const TONES_HZ = [880, 1175, 880, 1175];
const TONE_S = 0.25;
const VOLUME = 0.4;
const VIBRATION_MS = 1000;

// Keeps an alert from ringing at every poll while the device cannot record that it rang.
const rungKeys = new Set();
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

/** Rings once for the alerts for which no page or notification has rung, also while the app is locked. */
export async function ringAlerts() {
  const { due: dueAlerts } = await callApi('rings');
  if (dueAlerts.every((alert) => rungKeys.has(getKey(alert))) || playTones()) {
    await Promise.all(dueAlerts.map(async (alert) => {
      rungKeys.add(getKey(alert));
      await callApi(`rings/${alert.alert_id}`, { method: 'POST' });
      rungKeys.delete(getKey(alert));
    }));
  }
}
