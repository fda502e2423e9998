// Shows the API's cells. A cell is null, a string, or an object for an excerpt or for the mark of a value that cannot be read.
import { createBadge, createElement, createForm, createSubmitButton } from "./dom.js";
import { formatCount } from "./format.js";

/** A shorter value needs no mark on its changed part. */
const minMarkedLength = 60;

const getText = (cell) => cell?.text ?? cell ?? "";
const createRemark = (text) => createElement("i", { class: "muted" }, text);

export const isExcerpt = (cell) => Boolean(cell?.omits_start || cell?.omitted_end_length);

/** Returns the parts of text, with a mark between the start and the end that it shares with otherText. */
function markDifference(text, otherText) {
  const [characters, others] = [[...text], [...otherText]];
  const maxLength = Math.min(characters.length, others.length);
  let [startLength, endLength] = [0, 0];
  while (startLength < maxLength && characters[startLength] === others[startLength]) {
    startLength++;
  }
  while (startLength + endLength < maxLength && characters.at(-1 - endLength) === others.at(-1 - endLength)) {
    endLength++;
  }
  const joinRange = (start, end) => characters.slice(start, end).join("");
  const end = characters.length - endLength;
  return [joinRange(0, startLength), createElement("mark", {}, joinRange(startLength, end)), joinRange(end)];
}

/** otherCell, if defined, is the value that cell replaced or was replaced with. bdi keeps the text's direction from affecting its neighbors. */
export function createValue(cell, otherCell) {
  const text = getText(cell);
  if (cell === null) {
    return createRemark("NULL");
  }
  if (cell.is_sealed) {
    return createBadge("info", text, text.startsWith("<erased") ? "The value was erased. A proof of this row shows who requested that."
      : "This party or token cannot read the value. The numbers identify its encrypted payload.");
  }
  return createElement("bdi", { class: "value" },
    Boolean(cell.omits_start) && createRemark("(unchanged start) …"),
    otherCell && text.length >= minMarkedLength ? markDifference(text, getText(otherCell)) : text,
    Boolean(cell.omitted_end_length) && createRemark(`… (${formatCount(cell.omitted_end_length, "more character")})`));
}

/** Returns a button that replaces itself and excerpt with the element that loadWhole resolves to. */
export function createExpander(excerpt, label, loadWhole) {
  const form = createForm(async () => {
    const whole = await loadWhole();
    whole.classList.add("whole");
    excerpt.replaceWith(whole);
    form.remove();
  }, createElement("div", {}, createSubmitButton(label)));
  return [excerpt, form];
}
