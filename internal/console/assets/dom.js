// Element builders. A string child always becomes a text node, never markup.

/** Matches control, zero-width and bidirectional formatting characters, which could hide or reorder text. */
const invisiblePattern = /([\0-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f\u061c\u200b\u200e\u200f\u2028-\u202e\u2060-\u2069\ufeff])/;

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

export const createGroup = (className, ...children) => createElement("div", { class: className }, children);
export const createHint = (...children) => createElement("p", { class: "muted" }, children);
export const createBadge = (level, text, title) => createElement("span", { class: `badge ${level}`, title }, text);
export const createField = (label, control) => createElement("label", {}, label, control);
export const createSubmitButton = (label) => createElement("button", { class: "primary" }, label);

export function createNotice(level, ...children) {
  return createElement("div", { class: `notice ${level}`, role: level === "error" && "alert" }, children);
}

export function createStaleNotice(isStale) {
  return isStale && createNotice("warning", "This verifier is stale: newer transactions may be missing here.");
}

export function createTitle(title, description, ...actions) {
  return createGroup("title", createGroup("", createElement("h1", {}, title), createHint(description)), actions);
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, title && createElement("h2", {}, title), children);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  return createGroup("scroll", createElement("table", {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, rows.map((cells) => createRow("td", cells)))));
}

/** Shows one database value. bdi keeps its text direction from affecting its neighbors. */
export function createValue(text) {
  return text === null ? createElement("i", { class: "muted" }, "NULL") : createElement("bdi", { class: "value" }, text);
}

/** options is an array of [value, label]. */
export function createSelect(name, options, selectedValue, change) {
  return createElement("select", { name, change },
    options.map(([value, label]) => createElement("option", { value, selected: value === selectedValue }, label)));
}

/** Returns a form that is disabled while onSubmit runs, and shows its error or returned element. */
export function createForm(onSubmit, ...children) {
  let result;
  const form = createElement("form", { class: "stack", submit: handleSubmit }, children);
  async function handleSubmit(event) {
    event.preventDefault();
    const button = form.querySelector("button");
    result?.remove();
    button.disabled = true;
    try {
      result = await onSubmit();
    } catch (error) {
      result = createNotice("error", error.message);
    }
    button.disabled = false;
    populateElement(form, {}, [result]);
  }
  return form;
}

const formatRoute = (page, parameters) => `#${page}?${new URLSearchParams(parameters)}`;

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
