// Building and updating nodes. Whatever comes from the API becomes a text node or
// an attribute's value, and is never parsed.

export const byId = id => document.getElementById(id);

const present = nodes => nodes.flat(Infinity).filter(node => node !== false && node != null);

const builder = namespace => (tag, attributes = {}, ...children) => {
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...present(children));
  return element;
};
export const h = builder("http://www.w3.org/1999/xhtml");
export const svg = builder("http://www.w3.org/2000/svg");

// show gives a parent these children. It changes only what differs, so that focus,
// selection and a screen reader's place survive each refresh.
export function show(parent, ...children) {
  patch(parent, h("div", {}, children));
}

function patch(old, fresh) {
  const nodes = [...fresh.childNodes], olds = [...old.childNodes];
  for (const extra of olds.slice(nodes.length)) extra.remove();
  nodes.forEach((node, i) => {
    const was = olds[i];
    if (!was) {
      old.append(node);
    } else if (was.isEqualNode(node)) {
      return;
    } else if (was.nodeName !== node.nodeName || node.nodeType === Node.TEXT_NODE) {
      was.replaceWith(node);
    } else {
      for (const name of was.getAttributeNames()) if (!node.hasAttribute(name)) was.removeAttribute(name);
      for (const {name, value} of node.attributes) was.setAttribute(name, value);
      patch(was, node);
    }
  });
}
