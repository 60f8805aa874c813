import { callApi } from './api.js';
import { showText } from './dom.js';
import { formatCount } from './format.js';

/** Shows, on every view, who has urgent notes that wait behind a missing one. */
export async function refreshWaiting(status) {
  const senders = status.queues.held_back_count > 0 ? (await callApi('inbox/waiting')).senders : [];
  const items = senders
    .filter((sender) => sender.urgent_count > 0)
    .map((sender) => `${formatCount(sender.urgent_count, 'urgent note')} from ${sender.sender_name}`);
  showText('waiting-banner', items.length > 0 &&
    `Waiting for an earlier note to arrive: ${items.join(', ')}. Contact the sender if you can.`);
}
