// The page for one piece of evidence.
import {byId, h, show} from "./dom.js";
import {bytes, count, date, number, pathOf, sign} from "./words.js";

const findings = {
  guilty: {
    mood: "exposed", status: 0, title: v => v.kind === "fork" ? "signed two histories" : "broke the rules",
    meaning: "This is a proof. It rests on the server’s own signature and on nobody’s word, and no honest server can have one against it.",
    next: "Every member that holds the proof shuns the server. Doubt what it answered until then.",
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
    mood: "unreachable", status: 3, title: () => "lost part of its log",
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

function guilt({shard, incarnation, position, before = [], signed, required, touched}) {
  const side = (mood, title, text, other) => h("div", {class: `card side ${mood}`}, h("h3", {}, sign(mood), title), h("p", {}, prose(text, other)));
  return [
    section(`At position ${position} of its stream for shard ${shard}, incarnation ${incarnation}`,
      h("div", {class: "pair"}, side("exposed", "It signed", signed, required), side("trusted", "The rules required", required, signed))),
    before.length > 0 && section("What led up to it, in the server’s own log",
      h("ol", {class: "card entries"},
        before.map(entry => h("li", {},
          h("code", {class: "dim"}, entry.position),
          h("span", {class: entry.input ? "badge moving" : "badge"}, entry.input ? "input" : "output"),
          h("span", {}, prose(entry.text)))),
        h("li", {}, h("code", {class: "dim"}, position), h("span", {class: "badge exposed"}, "deviation"), h("span", {}, prose(signed, required))))),
    touched && damage(shard, touched),
  ];
}

// quoted writes a key with all but printable ASCII escaped.
export function quoted(base64) {
  const escape = c => c === '"' || c === "\\" ? `\\${c}` : `\\x${c.charCodeAt(0).toString(16).padStart(2, "0")}`;
  return `"${atob(base64).replace(/[^ -~]|["\\]/g, escape)}"`;
}

const keyLink = base64 => h("a", {href: `#history/${pathOf(atob(base64))}`}, h("code", {class: "key", dir: "ltr"}, quoted(base64)));

const places = {signed: "in what it signed", required: "in what was required", cause: "in the input before", later: "later in the proof"};
const maxTouches = 12;

function damage(shard, {touches, whole_shard}) {
  const rows = touches ?? [], more = rows.length - maxTouches;
  return section("What it touched", h("ul", {class: "card rows"},
    whole_shard && h("li", {}, `Any key of shard ${shard} may be affected.`),
    rows.slice(0, maxTouches).map(t => h("li", {}, h("span", {},
      `${t.client}’s ${t.op} of `, keyLink(t.key_base64), h("span", {class: "dim"}, ` · firm ${t.firm} · ${places[t.place]}`)))),
    more > 0 && h("li", {}, h("span", {}, `And ${number(more)} more, which `, h("code", {}, "ledgerwatch evidence show"), " lists.")),
    h("li", {class: "dim"}, "A proof holds one deviation, and not all that the server ever did.")));
}

const deed = w => `${w.writer}’s ${w.op} at ${date(w.time)}`;

function discarded(d) {
  if (d.error) return section("Discarded writes", h("p", {class: "card prose"}, `They cannot be listed now: ${d.error}`));
  const again = w => !w.checked ? "Its history could not be searched from here, so it may have survived."
    : ["To write it again: ", h("code", {}, w.revision ? `--if-revision ${w.revision}` : "--if-absent")];
  const more = d.writes.length - maxTouches;
  return section("Discarded writes", h("ul", {class: "card rows"},
    d.writes.length === 0 && h("li", {}, `None so far, in the ${count(d.shards, "shard")} that it has held.`),
    d.writes.slice(0, maxTouches).map(w => [
      h("li", {}, h("span", {class: "badge exposed"}, "discarded"), h("span", {}, keyLink(w.key_base64), ` · ${deed(w.write)} · `, h("span", {class: "dim"}, again(w)))),
      w.since.map(s => h("li", {}, h("span", {class: "badge suspected"}, "may be wrong"), h("span", {}, `Revision ${s.revision} of that key, ${deed(s)}, was decided without it.`))),
    ]),
    (more > 0 || d.cut) && h("li", {}, h("span", {}, "There are more, which ", h("code", {}, "ledgerwatch evidence show"), " lists.")),
    h("li", {class: "dim"}, `This is the word of ${d.asked.join(", ") || "nobody"}.`, d.silent.length > 0 && ` There was no answer from ${d.silent.join(", ")}.`)));
}

const repair = steps => section("To put it right", h("ol", {class: "card prose steps"},
  steps.map(step => h("li", {}, step.split("`").map((part, i) => i % 2 ? h("code", {}, part) : part)))));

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
      "To take nothing on this gateway’s word, use your firm’s own copy of the charter."),
    v.finding === "open" && [
      h("p", {}, "Anyone with a client key can deliver the challenge again:"),
      command(`ledgerwatch evidence retry --charter charter.json --key client.key ${file}`),
    ]));
}

export const back = () => h("p", {class: "back"}, h("a", {href: "#"}, "← The union"));
export const banner = (mood, title, text) => h("div", {class: `banner ${mood}`}, sign(mood), h("div", {}, h("h1", {tabindex: -1}, title), h("p", {}, text)));

// showStory shows a verdict, or that there is none.
export function showStory(v, discards) {
  if (!v) {
    show(byId("story"), back(), banner("unreachable", "This gateway holds no such evidence", "If it was a challenge, it has been settled since."));
    return;
  }
  const finding = findings[v.finding];
  show(byId("story"), back(),
    banner(finding.mood, `Server ${v.server} of firm ${v.firm} ${finding.title(v)}`, `${finding.meaning} This gateway has held it since ${date(v.since)}.`),
    v.guilt ? guilt(v.guilt) : section("What the verifier says", h("p", {class: "card prose lines"}, prose(v.text))),
    section("What follows", h("p", {class: "card prose"}, finding.next)),
    v.guilt && [discarded(discards), repair(v.guilt.steps)],
    checking(v));
}

document.querySelector("main").addEventListener("click", async ({target}) => {
  if (!target.dataset.copy) return;
  target.textContent = await navigator.clipboard.writeText(target.dataset.copy).then(() => "Copied", () => "Not allowed");
});
