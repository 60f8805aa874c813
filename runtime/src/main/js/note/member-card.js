import { listEntryWarnings } from '../inbox/entry-text.js';
import { describeState, listDeliveryBadges } from '../outbox/delivery.js';
import { formatTime, joinParts } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createHint, createNotice } from '../ui/controls.js';
import { createContent } from './content.js';
import { createBadges, createPerson } from './note-row.js';

/** Returns the parts of the card of a reply that another member of the facility sent. */
export function createMemberParts(reply) {
  return {
    header: [
      createPerson('h3', reply.sender_name, reply.sender_village),
      createHint(joinParts(translate('note.memberReply', { name: reply.destination_name }), formatTime(reply.sent_at),
        describeState(reply))),
      createBadges(listDeliveryBadges(reply)),
    ],
    body: [...listEntryWarnings(reply).map((warning) => createNotice('warning', warning)), ...createContent(reply)],
  };
}
