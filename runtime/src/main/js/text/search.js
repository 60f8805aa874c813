// Filters people and villages in the page. The device searches the inbox and the library.
const IGNORED_MARKS = /[\u0300-\u036f\u064b-\u065f\u0640\u0670\u0027\u0060\u02bb\u02bc\u2018\u2019\u00ad\u200b-\u200f]/g;
const PUNCTUATION = /[\s!-/:-@[-_{-~\u00a1-\u00bf\u060c\u061b\u0964\u1361-\u1368\u2010-\u2027]+/;
const BLANK_TEXT = /^[\s\u00ad\u200b-\u200f\u2060]*$/;

/** Letters that Unicode does not decompose, and how they are also typed. */
const VARIANT_LETTERS = new Map(Object.entries({
  œ: 'oe', æ: 'ae', ø: 'o', ɓ: 'b', ɗ: 'd', ɖ: 'd', ƙ: 'k', ƴ: 'y', ɛ: 'e', ɔ: 'o', ŋ: 'ng', ɲ: 'ny', ى: 'ي', ی: 'ي', ک: 'ك', ة: 'ه',
}));

/** The zeros of Arabic, Persian, N'Ko, the scripts of South Asia, Thai, Lao, Myanmar and Khmer. */
const DIGIT_ZEROS = [0x660, 0x6f0, 0x7c0, 0x966, 0x9e6, 0xa66, 0xae6, 0xb66, 0xbe6, 0xc66, 0xce6, 0xd66, 0xe50, 0xed0, 0x1040, 0x17e0];

function foldCharacter(character) {
  const code = character.charCodeAt(0);
  const zero = DIGIT_ZEROS.find((start) => code >= start && code <= start + 9);
  return zero ? String(code - zero) : VARIANT_LETTERS.get(character) ?? character;
}

const listWords = (text) => text.normalize('NFKD').replace(IGNORED_MARKS, '').toLowerCase()
  .replace(/[\u0080-\uffff]/g, foldCharacter).split(PUNCTUATION);

/** A shorter word would match across unrelated ones. */
const MIN_JOINED_LENGTH = 6;

/** Returns a function from a query to the `items` whose text has all its words, ignoring case, accents and punctuation. */
export function createSearch(items, getText) {
  const texts = items.map((item) => listWords(getText(item))).map((words) => [words.join(' '), words.join('')]);
  return (query) => {
    const words = listWords(query);
    return items.filter((item, index) => words.every((word) => texts[index][word.length < MIN_JOINED_LENGTH ? 0 : 1].includes(word)));
  };
}

/** Returns whether `text` has no visible character. */
export const isBlank = (text) => BLANK_TEXT.test(text);

/** Orders names as people do: "Lesson 2" precedes "Lesson 10". */
export const compareNames = new Intl.Collator(undefined, { numeric: true }).compare;
