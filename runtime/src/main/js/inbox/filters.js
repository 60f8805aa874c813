import { translate } from '../text/translate.js';
import { createGroup, createSearchInput, createToggle, isPressed } from '../ui/controls.js';
import { createElement, setAttributes } from '../ui/dom.js';

const SEARCH_DELAY_MS = 250;
const FILTERS = {
  unread: { unread: true },
  urgent: { priority: 'urgent' },
  unanswered: { answered: false },
  undecided: { undecided: true },
  setAside: { set_aside: true },
};

let latestFilters = null;

export const isInboxFiltered = () => Boolean(latestFilters?.element.isConnected && latestFilters.getParameters());

export const clearInboxFilters = () => latestFilters?.clearSelection();

/** The inbox's search field and filter buttons, which combine. */
export class InboxFilters {
  constructor(onChange) {
    let searchTimer = 0;
    this.searchInput = createSearchInput('inbox-search', translate('inbox.search'), () => {
      clearTimeout(searchTimer);
      searchTimer = setTimeout(onChange, SEARCH_DELAY_MS);
    });
    this.buttons = new Map(Object.keys(FILTERS).map((name) =>
      [name, createToggle(`button#filter-${name}`, translate(`inbox.filter.${name}`, { count: 0 }), onChange)]));
    this.element = createElement('div.stack', this.searchInput, createGroup(...this.buttons.values()));
    setAttributes(this.element, { role: 'search' });
    this.showCounts({ undecided: 0, setAside: 0 });
    this.onChange = onChange;
    latestFilters = this;
  }

  clearSelection() {
    this.searchInput.value = '';
    this.buttons.forEach((button) => setAttributes(button, { 'aria-pressed': 'false' }));
    this.onChange();
  }

  /** Shows the buttons of `countsByName` only while they have a match or are pressed. */
  showCounts(countsByName) {
    for (const [name, count] of Object.entries(countsByName)) {
      Object.assign(this.buttons.get(name), {
        hidden: count === 0 && !isPressed(this.buttons.get(name)),
        textContent: translate(`inbox.filter.${name}`, { count }),
      });
    }
  }

  /** Returns the search's parameters, or null if nothing is filtered. */
  getParameters() {
    const q = this.searchInput.value.trim();
    const selected = Object.keys(FILTERS).filter((name) => isPressed(this.buttons.get(name))).map((name) => FILTERS[name]);
    return q || selected.length > 0 ? Object.assign({ q }, ...selected) : null;
  }
}
