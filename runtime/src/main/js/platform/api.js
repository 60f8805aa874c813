import { translate } from '../text/translate.js';
import { loadValue } from './storage.js';

export const UNAUTHORIZED = 401;
export const LOCKED = 423;
const NOT_FOUND = 404;
const FIRST_ERROR_STATUS = 400;
const UNAVAILABLE = 503;
const DEFAULT_TIMEOUT_MS = 30000;

/** Returns whether the device gave no answer, so that the call may or may not have taken effect. */
export const isUnanswered = (error) => error.status === 0 || error.status === UNAVAILABLE;

/** Returns whether the call's idempotency key belongs to a note with other content. */
export const isKeyConflict = (error) => error.request?.response?.code === 'idempotency_conflict';

function describeFailure(request) {
  if (isUnanswered(request)) {
    return translate('error.unanswered');
  }
  return translate(`error.code.${request.response?.code}`) || translate(`error.status.${request.status}`)
    || translate('error.failed');
}

/** Resolves with the finished XMLHttpRequest. Rejects with an Error that has `status` and `request`. */
export function sendRequest(url, {
  method = 'GET', body, headers = {}, responseType = 'json', timeoutMs = DEFAULT_TIMEOUT_MS, onProgress,
} = {}) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open(method, url);
    Object.assign(request, { responseType, timeout: timeoutMs });
    for (const [name, value] of Object.entries({ ...createHeaders(), ...headers })) {
      request.setRequestHeader(name, value);
    }
    request.addEventListener('loadend', () => {
      if (request.status > 0 && request.status < FIRST_ERROR_STATUS) {
        resolve(request);
      } else {
        reject(Object.assign(new Error(describeFailure(request)), { status: request.status, request }));
      }
    });
    if (onProgress) {
      request.upload.addEventListener('progress', (event) => onProgress(event.loaded / event.total));
    }
    request.send(body instanceof Blob ? body : JSON.stringify(body));
  });
}

export const createHeaders = () => ({
  'Authorization': `Bearer ${encodeURI(loadValue('token', ''))}`,
  'Content-Type': 'application/json',
});

/** Resolves with the JSON answer to a call under /v1. */
export const callApi = async (path, options) => (await sendRequest(`v1/${path}`, options)).response;

/** As callApi, but resolves with null if the resource does not exist. */
export async function callIfPresent(path, options) {
  try {
    return await callApi(path, options);
  } catch (error) {
    if (error.status === NOT_FOUND) {
      return null;
    }
    throw error;
  }
}

/** Encodes the `parameters` that have a value as a query string. An empty text counts only for `clearableNames`. */
export const encodeQuery = (parameters, clearableNames = []) => Object.entries(parameters)
  .filter(([name, value]) => (value ?? '') !== '' || (value === '' && clearableNames.includes(name)))
  .map(([name, value]) => `${name}=${encodeURIComponent(value)}`)
  .join('&');
