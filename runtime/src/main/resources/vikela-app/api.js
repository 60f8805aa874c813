import { loadValue } from './storage.js';

export const UNAUTHORIZED = 401;
const TIMEOUT_MS = 30_000;

/** Calls the device. Rejects with an Error that has the HTTP `status`, if there was an answer. */
export async function callApi(path, { method = 'GET', body, headers } = {}) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), TIMEOUT_MS);
  let response;
  let result;
  try {
    response = await fetch(`v1/${path}`, {
      method,
      body: body && JSON.stringify(body),
      headers: {
        Authorization: `Bearer ${encodeURI(loadValue('token', ''))}`,
        'Content-Type': 'application/json',
        ...headers,
      },
      signal: controller.signal,
    });
    result = await response.json();
  } catch (cause) {
    throw new Error('Vikela is not answering on this phone. Saved notes are safe.', { cause });
  } finally {
    clearTimeout(timer);
  }
  if (!response.ok) {
    throw Object.assign(new Error(result.detail), { status: response.status });
  }
  return result;
}
