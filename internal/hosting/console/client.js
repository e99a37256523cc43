// Talking to the API, and keeping the page up to date.

const timeoutMs = 4000, orderTimeoutMs = 17000, orderWait = '15s';
// A reading waits this long for the nodes, and then says that it is stale.
const lookMs = 1000, look = { wait: `${lookMs}ms` };
// What is polled goes by a leader's last answer, if its link is too slow for the next.
const glance = { wait: `${lookMs / 2}ms`, recent: 'true' };

// The last answer's ticket keeps an order that arrives late from undoing a later one.
// With the time at which it came, it also dates the order.
let ticket = '', ticketAt = 0;
const lateTries = 3;

class Refusal extends Error {
  /**
   * @param {{code: string, message: string, zones?: Ordering['zones']}} failure
   * @param {number} status
   */
  constructor(failure, status) {
    super(failure.message);
    this.code = failure.code;
    this.zones = failure.zones ?? [];
    this.status = status;
  }
}

/**
 * @param {string[]} path
 * @param {Record<string, string>} query
 * @param {object} [body]
 */
async function send(path, query = {}, method = 'GET', body = undefined, patienceMs = method === 'GET' ? timeoutMs : orderTimeoutMs) {
  const signal = AbortSignal.timeout(patienceMs), given = performance.now();
  // A browser may send a request again by itself.
  const key = crypto.getRandomValues(new Uint32Array(4)).join('-');
  for (let tries = 1; ; tries++) {
    const response = await fetch(`v1/${path.map(encodeURIComponent).join('/')}?${new URLSearchParams(query)}`, {
      method, body: JSON.stringify(body), signal,
      headers: { Authorization: `Bearer ${sessionStorage.getItem('token')}`, 'Epochrelay-Order': key, 'Epochrelay-Ticket': ticket, 'Epochrelay-Given': `${Math.round(given - ticketAt)}` },
    });
    const fresh = response.headers.get('Epochrelay-Ticket');
    if (fresh) [ticket, ticketAt] = [fresh, performance.now()];
    if (response.ok) return response;
    const refusal = new Refusal((await response.json()).error, response.status);
    if (refusal.code !== 'late' || tries === lateTries) throw refusal;
  }
}

/** @type {(...call: Parameters<typeof send>) => Promise<any>} */
const request = async (...call) => (await send(...call)).json();

/**
 * Makes old's children like fresh's, keeping the elements that are there, so that a redraw loses no
 * click, focus, selection or scroll position. An element whose data-key changes is replaced.
 * @param {Element} old
 * @param {Element} fresh
 */
function patch(old, fresh) {
  const had = [...old.childNodes], wanted = [...fresh.childNodes];
  had.slice(wanted.length).forEach(extra => extra.remove());
  wanted.forEach((to, i) => {
    const from = had[i];
    if (!from) old.append(to);
    else if (from instanceof Text && to instanceof Text) from.data === to.data || (from.data = to.data);
    else if (from instanceof Element && to instanceof Element && from.tagName === to.tagName && from.getAttribute('data-key') === to.getAttribute('data-key')) {
      for (const name of from.getAttributeNames()) if (!to.hasAttribute(name)) from.removeAttribute(name);
      for (const { name, value } of to.attributes) if (from.getAttribute(name) !== value) from.setAttribute(name, value);
      for (const handler of ['onclick', 'oninput', 'onsubmit', 'onkeydown']) Reflect.set(from, handler, Reflect.get(to, handler));
      patch(from, to);
    } else from.replaceWith(to);
  });
}

/** @param {number} count */
const number = count => count.toLocaleString('en');
/** @param {number} count */
const feeders = count => `${number(count)} ${count === 1 ? 'feeder' : 'feeders'}`;
/** @param {number} share */
const percent = share => `${Math.round(100 * share)}%`;
/** @param {number} s */
const age = s => s < 120 ? `${Math.floor(s)} s` : s < 7200 ? `${Math.floor(s / 60)} min` : `${Math.floor(s / 3600)} h`;
/**
 * An epoch has 16 digits, of which the last tell it from its neighbours.
 * @param {number | null} epoch
 */
const brief = epoch => epoch === null ? '?' : epoch < 1e5 ? `${epoch}` : `…${String(epoch).slice(-4)}`;
/** @type {(feeder: string, choice?: Record<string, string>) => string} */
const linkTo = (feeder, choice) => '#' + new URLSearchParams({ feeder, ...choice });
/** @type {(kind: string, text: string) => Element} */
const chip = (kind, text) => html('span', { class: `chip ${kind}` }, text);
/** @type {(title: Child, ...children: Child[]) => Element} */
const panel = (title, ...children) => html('section', {}, html('h2', {}, title), children);

/** @param {string} at */
function clock(at) {
  const time = new Date(at), today = time.toDateString() === new Date().toDateString();
  return (today ? '' : time.toLocaleDateString('sv') + ' ') + `${time.toTimeString().slice(0, 8)}.${String(time.getMilliseconds()).padStart(3, '0')}`;
}
