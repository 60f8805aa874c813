// Words what a sender can do to speed up an urgent note.
import { formatDuration } from '../text/format.js';
import { translate } from '../text/translate.js';
import { createHint } from '../ui/controls.js';
import { createElement } from '../ui/dom.js';

function describeSignal({ age_s: ageSeconds, near }) {
  return [
    translate('advice.findSignal'),
    ageSeconds !== undefined && translate('advice.signalAge', { duration: formatDuration(ageSeconds) }),
    near && translate('advice.signalNear', { name: near.name }),
  ].filter(Boolean).join(' ');
}

/** Returns one line for each thing to do, the fastest visit first. */
export function describeAdvice({ advice }) {
  return advice && {
    lines: [
      ...advice.visits.map(({ reason, device }) => translate(`advice.visit.${reason}`, { name: device.name })),
      advice.last_signal && describeSignal(advice.last_signal),
    ].filter(Boolean),
    hasVisit: advice.visits.length > 0,
  };
}

export const createAdvice = (described) => described && createElement('div.advice.stack',
  createElement('h4.heading', translate('advice.heading')),
  ...described.lines.map((line) => createElement('p.notice.neutral', line)),
  createHint(described.hasVisit && translate('advice.handOver', { action: translate('handover.action') })));
