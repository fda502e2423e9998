// Element builders. A string child always becomes a text node, never markup.

/** Matches control, zero-width and bidirectional formatting characters, which could hide or reorder text. */
const invisiblePattern = /([\0-\x08\x0b\x0c\x0e-\x1f\x7f-\xa0\xad\u061c\u200b\u200c\u200e\u200f\u2028-\u202e\u2060-\u2069\ufeff])/;

/** Returns the parts of text, with an element that shows the code point of each invisible character. */
function revealInvisibleCharacters(text) {
  const createMarker = (character) => createElement("i", { class: "muted" }, `[U+${character.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}]`);
  return text.split(invisiblePattern).map((part, index) => index % 2 === 0 ? part : createMarker(part));
}

/** Sets attributes and appends children. A function value adds an event listener; false and undefined are skipped. */
export function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name, value);
    } else if (value !== false && value !== undefined) {
      element.setAttribute(name, value);
    }
  }
  const shownChildren = children.flat(Infinity).filter((child) => child !== false && child !== undefined);
  element.append(...shownChildren.flatMap((child) => typeof child === "string" ? revealInvisibleCharacters(child) : child));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function setChildren(element, ...children) {
  element.replaceChildren();
  populateElement(element, {}, children);
}

/** Is setChildren for content without listeners. It keeps unchanged nodes, and with them scroll offsets and the text selection. */
export function updateChildren(element, ...children) {
  patchChildren(element, createElement("div", {}, children));
}

function patchChildren(target, source) {
  const [oldNodes, newNodes] = [[...target.childNodes], [...source.childNodes]];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  for (const [index, newNode] of newNodes.entries()) {
    const oldNode = oldNodes[index];
    if (!oldNode) {
      target.append(newNode);
    } else if (oldNode.cloneNode().isEqualNode(newNode.cloneNode())) {
      patchChildren(oldNode, newNode);
    } else {
      oldNode.replaceWith(newNode);
    }
  }
}

/** Returns an input for a height or position. readInteger ignores the spaces and thousands separators of a pasted number. */
export const createIntegerInput = (name, value) =>
  createElement("input", { name, value, size: 12, required: true, inputmode: "numeric", pattern: "\\s*[1-9](\\d*|\\d{0,2}(,\\d{3})+)\\s*", title: "A whole number from 1" });
export const readInteger = (input) => input.value.replace(/[\s,]/g, "");

export const createGroup = (className, ...children) => createElement("div", { class: className }, children);
export const createHint = (...children) => createElement("p", { class: "muted" }, children);
export const createBadge = (level, text, title) => createElement("span", { class: `badge ${level}`, title }, text);
export const createField = (label, control) => createElement("label", {}, label, control);
export const createSubmitButton = (label) => createElement("button", { class: "primary" }, label);

export function createNotice(level, ...children) {
  return createElement("div", { class: `notice ${level}`, role: level === "error" && "alert" }, children);
}

/** Returns the warnings about the console's own verifier. */
export function createVerifierNotices({ stale, archive_failing }) {
  return [
    stale && createNotice("warning", "This verifier is stale: newer transactions may be missing here."),
    Boolean(archive_failing) && createNotice("warning", "This verifier's archive is unavailable: older rows, transactions and proofs may fail."),
  ];
}

export function createTitle(title, description, ...actions) {
  return createGroup("title", createGroup("", createElement("h1", {}, title), createHint(description)), actions);
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, title && createElement("h2", {}, title), children);
}

/** With className "stacked", a narrow screen shows each cell on its own line, after its heading. */
export function createTable(headings, rows, className) {
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell, index) =>
    createElement(tag, { "data-heading": className === "stacked" && headings[index] }, cell)));
  return createGroup("scroll", createElement("table", { class: className },
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, rows.map((cells) => createRow("td", cells)))));
}

/** options is an array of [value, label]. */
export function createSelect(name, options, selectedValue, change) {
  return createElement("select", { name, change },
    options.map(([value, label]) => createElement("option", { value, selected: value === selectedValue }, label)));
}

const slowSubmitMilliseconds = 1500;

/** Returns a form that is disabled while onSubmit runs, and shows its error or returned element. */
export function createForm(onSubmit, ...children) {
  let result;
  const form = createElement("form", { class: "stack", submit: handleSubmit }, children);
  async function handleSubmit(event) {
    event.preventDefault();
    const button = form.querySelector("button");
    result?.remove();
    button.disabled = true;
    const waitingNotice = createNotice("info", "Waiting for the verifier…");
    const timer = setTimeout(() => form.append(waitingNotice), slowSubmitMilliseconds);
    try {
      const returned = await onSubmit();
      result = returned instanceof Element ? returned : undefined;
    } catch (error) {
      result = createNotice("error", error.message);
    }
    clearTimeout(timer);
    waitingNotice.remove();
    button.disabled = false;
    populateElement(form, {}, [result]);
  }
  return form;
}

export const formatRoute = (page, parameters) => `#${page}?${new URLSearchParams(parameters)}`;

export function createLink(label, page, parameters, className) {
  return createElement("a", { href: formatRoute(page, parameters), class: className }, label);
}

/** Shows a page, and reloads it if it is the current one. */
export function openPage(page, parameters) {
  const route = formatRoute(page, parameters);
  if (location.hash === route) {
    dispatchEvent(new Event("hashchange"));
  }
  location.hash = route;
}
