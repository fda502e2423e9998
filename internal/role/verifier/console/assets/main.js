// Login and routing. A route is "#PAGE?PARAMETERS", so every view has a link that can be shared.
import { fetchJSON, getToken, hasScope, setToken, signOut } from "./api.js";
import { renderDisputes } from "./disputes.js";
import {
  createElement, createField, createForm, createGroup, createHint, createNotice, createSubmitButton, createTitle, createVerifierNotices, setChildren,
} from "./dom.js";
import { timeZone } from "./time.js";
import { renderNetwork } from "./network.js";
import { renderTables, renderTimeline } from "./tables.js";
import { renderActivity, renderTransaction } from "./transactions.js";

// render(parameters, signal, session) resolves to a page's content. signal aborts when the user leaves the page.
const pages = [
  { name: "network", label: "Network", scope: "status", render: renderNetwork },
  { name: "tables", label: "Tables", scope: "audit", render: renderTables },
  { name: "row", parent: "tables", scope: "audit", render: renderTimeline },
  { name: "transactions", label: "Transactions", scope: "audit", render: renderActivity },
  { name: "transaction", parent: "transactions", scope: "audit", render: renderTransaction },
  { name: "disputes", label: "Disputes", scope: "audit", render: renderDisputes },
];

const [main, navigation, account, footer] = ["main", "nav", "#account", "footer"].map((selector) => document.querySelector(selector));
let pageController = new AbortController();

function showContent(...content) {
  setChildren(main, content);
  main.ariaBusy = "false";
}

function showLogin(reason) {
  pageController.abort();
  [navigation, account, footer].forEach((element) => setChildren(element));
  const input = createElement("input", { name: "token", type: "password", autocomplete: "off" });
  const signIn = () => {
    if (!/^[ -~]+$/.test(input.value.trim())) {
      throw new Error("Paste a token. It has only ASCII characters.");
    }
    setToken(input.value.trim());
    return showPage();
  };
  showContent(createGroup("card login", createForm(signIn,
    createTitle("Sign in", "This console is read-only."),
    Boolean(reason) && createNotice("error", reason),
    createField("Access token", input),
    createSubmitButton("Sign in"),
    createHint("Ask the operator of this verifier for a token. On a local network, ", createElement("code", {}, "vinterdb dev"), " prints where to find one."))));
  input.focus();
}

function showSession(session, allowedPages, current) {
  setChildren(navigation, allowedPages.filter((page) => page.label).map((page) =>
    createElement("a", { href: `#${page.name}`, "aria-current": page.name === (current.parent ?? current.name) && "page" }, page.label)));
  setChildren(account, `${session.name} at ${session.node}`, createElement("button", { click: () => signOut() }, "Sign out"));
  setChildren(footer, `Times are in ${timeZone}. Network ${session.network}: `, createElement("code", {}, session.network_id));
}

async function showPage() {
  if (!getToken()) {
    return showLogin();
  }
  pageController.abort();
  pageController = new AbortController();
  const { signal } = pageController;
  const [name, query] = location.hash.slice(1).split("?");
  main.ariaBusy = "true";
  let content, notices;
  try {
    const session = await fetchJSON("session");
    signal.throwIfAborted();
    const allowedPages = pages.filter((page) => hasScope(session, page.scope));
    const requested = pages.find((candidate) => candidate.name === name);
    const page = allowedPages.includes(requested) ? requested : allowedPages[0] ?? pages[0];
    notices = [
      requested && requested !== page && createNotice("info", `The page in the address needs a token with the scope ${requested.scope}.`),
      page.name !== "network" && createVerifierNotices(session), // That page updates its own.
    ];
    showSession(session, allowedPages, page);
    content = await page.render(new URLSearchParams(page === requested ? query : ""), signal, session);
  } catch (error) {
    content = [createNotice("error", error.message), createGroup("toolbar",
      createElement("button", { click: () => history.back() }, "Go back"), createElement("button", { click: showPage }, "Try again"))];
  }
  if (!signal.aborted) {
    const focusedName = document.activeElement?.name;
    showContent(notices, content);
    document.getElementsByName(focusedName)[0]?.focus();
    scrollTo(0, 0);
  }
}

addEventListener("hashchange", showPage);
addEventListener("signout", (event) => showLogin(event.detail));
showPage();
