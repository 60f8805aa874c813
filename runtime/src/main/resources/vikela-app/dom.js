// All text reaches the page as text nodes. The server's Content-Security-Policy forbids HTML sinks.

const signatures = new WeakMap();

export const getElement = (id) => document.getElementById(id);

/** Creates an element from 'tag.class.class'. Children that are false or empty are skipped. */
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classNames);
  element.append(...children.filter(Boolean));
  return element;
}

export const createHint = (text) => createElement('span.hint', text);

export const createBadge = (tone, text) => createElement(`span.badge.${tone}`, text);

export const createProgress = (value) => Object.assign(createElement('progress'), { value });

export function createButton(text, onclick, selector = 'button') {
  return Object.assign(createElement(selector, text), { type: 'button', onclick });
}

/** Creates a row whose first child takes the spare width. */
export function createRow(first, ...others) {
  return createElement('div.row', createElement('div.grow', ...[first].flat()), ...others);
}

/** Sets an element's text, and hides the element if there is none. */
export function showText(id, text) {
  const element = getElement(id);
  element.hidden = !text;
  if (text && element.textContent !== text) {
    element.textContent = text;
  }
}

/** Renders `items` into a list. An unchanged item keeps its element, focus and playback. */
export function renderList(id, items, createItem) {
  const list = getElement(id);
  const existing = new Map([...list.children].map((child) => [signatures.get(child), child]));
  const elements = items.map((item) => {
    const signature = JSON.stringify(item);
    const element = existing.get(signature) ?? createItem(item);
    existing.delete(signature);
    signatures.set(element, signature);
    return element;
  });
  existing.forEach((element) => element.remove());
  elements.forEach((element, index) => {
    if (list.children[index] !== element) {
      list.insertBefore(element, list.children[index] ?? null);
    }
  });
}
