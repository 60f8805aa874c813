// Remembers that the coordinator's code has removed the PIN, until the user has seen where to set a new one.
import { loadValue, saveValue } from '../platform/storage.js';

const KEY = 'pinReset';

export const recordPinReset = () => saveValue(KEY, true);

export function isPinResetUnseen(isDeviceScreenShown) {
  if (isDeviceScreenShown && loadValue(KEY, false)) {
    saveValue(KEY, false);
  }
  return loadValue(KEY, false);
}
