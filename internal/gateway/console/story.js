// The page for one piece of evidence.
import {byId, h, show} from "./dom.js";
import {bytes, date, sign} from "./words.js";

const findings = {
  guilty: {
    mood: "exposed", status: 0, title: v => v.kind === "fork" ? "signed two histories" : "broke the rules",
    meaning: "This is a proof. It rests on the server’s own signature and on nobody’s word, and no honest server can have one against it.",
    next: "Every member that holds the proof shuns the server. A result needs three firms, so its lie alone has reached no caller.",
  },
  open: {
    mood: "suspected", status: 3, title: () => "has not settled a challenge",
    meaning: "This proves no guilt: silence cannot be told from a crash or a broken network.",
    next: "The server is suspected, which costs it leadership and nothing else. It clears itself by answering, and this page will then say so.",
  },
  cleared: {
    mood: "trusted", status: 3, title: () => "answered the challenge",
    meaning: "The answer settles this challenge for good.",
    next: "Nothing. The gateway keeps an answered challenge only for a while, so save both files if they may be wanted.",
  },
  loss: {
    mood: "unreachable", status: 3, title: () => "lost a ledger",
    meaning: "This is its own signed admission. It is a fault, and proves no guilt.",
    next: "It stays on the server’s record. An old or empty disk explains it: ask its firm what happened.",
  },
};

// A token is a quoted key, a word or the space between. Keys are set apart, so that
// none can pass for the console's own words.
const tokens = text => text.match(/"(?:[^"\\]|\\.)*"|[\w.-]+|[^]/g) ?? [];

// prose marks the words of a text that the other one lacks.
function prose(text, other = text) {
  const mine = tokens(text), theirs = tokens(other), known = new Set(theirs);
  const alike = mine.length === theirs.length && mine[0] === theirs[0];
  const differs = mine.map((token, i) => alike ? token !== theirs[i] : !known.has(token));
  const worthMarking = differs.filter(Boolean).length <= mine.length / 8;
  return mine.map((token, i) => {
    const node = token.length > 1 && token[0] === '"' ? h("code", {class: "key", dir: "ltr"}, token) : token;
    return worthMarking && differs[i] ? h("mark", {}, node) : node;
  });
}

export const section = (title, ...content) => h("section", {}, h("div", {class: "bar"}, h("h2", {}, title)), content);

function guilt({where, after, signed, required}) {
  const side = (mood, title, text, other) => h("div", {class: `card side ${mood}`}, h("h3", {}, sign(mood), title), h("p", {}, prose(text, other)));
  return [
    section("Where it happened", h("div", {class: "card prose"}, h("p", {}, "At ", prose(where)), after && h("p", {}, "In answer to ", prose(after)))),
    section("What it did", h("div", {class: "pair"}, side("exposed", "It signed", signed, required), side("trusted", "The rules required", required, signed))),
  ];
}

// quoted writes a key with all but printable ASCII escaped.
export function quoted(base64) {
  const escape = c => c === '"' || c === "\\" ? `\\${c}` : `\\x${c.charCodeAt(0).toString(16).padStart(2, "0")}`;
  return `"${atob(base64).replace(/[^ -~]|["\\]/g, escape)}"`;
}

const repair = server => section("To put it right", h("ol", {class: "card prose steps"},
  h("li", {}, "Save the proof, and hand it to every firm."),
  h("li", {}, "To remove the server for good: ", h("code", {}, `ledgerwatch charter amend FILE evict-server ${server}`))));

export const command = text => h("div", {class: "command"}, h("pre", {}, text),
  navigator.clipboard && h("button", {type: "button", "data-copy": text}, "Copy"));

function checking(v) {
  const path = `v1/evidence/${encodeURIComponent(v.id)}`, file = `${v.id}.evidence`, answer = v.answered ? ` ${v.id}.answer` : "";
  return section("Check it yourself", h("div", {class: "card prose"},
    h("p", {class: "downloads"},
      h("a", {class: "button primary", href: path, download: file}, `Download the evidence (${bytes(v.bytes)})`),
      v.answered && h("a", {class: "button", href: `${path}/answer`, download: answer.trim()}, "Download the answer"),
      h("a", {class: "button", href: "v1/charter", download: "charter.json"}, "Download the charter")),
    command(`ledgerwatch-verify --charter charter.json ${file}${answer}`),
    h("p", {class: "dim"}, `It needs no network, and exits with status ${findings[v.finding].status}. ` +
      "To take nothing on this gateway’s word, use your firm’s own copy of the charter.")));
}

export const back = () => h("p", {class: "back"}, h("a", {href: "#"}, "← The union"));
export const banner = (mood, title, text) => h("div", {class: `banner ${mood}`}, sign(mood), h("div", {}, h("h1", {tabindex: -1}, title), h("p", {}, text)));

// showStory shows a verdict, or that there is none.
export function showStory(v) {
  if (!v) {
    show(byId("story"), back(), banner("unreachable", "This gateway holds no such evidence", "If it was a challenge, it has been settled since."));
    return;
  }
  const finding = findings[v.finding];
  show(byId("story"), back(),
    banner(finding.mood, `Server ${v.server} of firm ${v.firm} ${finding.title(v)}`, `${finding.meaning} This gateway has held it since ${date(v.since)}.`),
    v.guilt ? guilt(v.guilt) : section("What the verifier says", h("p", {class: "card prose lines"}, prose(v.text))),
    section("What follows", h("p", {class: "card prose"}, finding.next)),
    v.guilt && repair(v.server),
    checking(v));
}

document.querySelector("main").addEventListener("click", async ({target}) => {
  if (!target.dataset.copy) return;
  target.textContent = await navigator.clipboard.writeText(target.dataset.copy).then(() => "Copied", () => "Not allowed");
});
