// The console's frame: signing in, polling, and orders.

const pollMs = 250, staleMs = 1500;

const now = {
  /** @type {Utility | undefined} */ utility: undefined,
  /** @type {Watch | undefined} */ watch: undefined,
  /** @type {ZoneEvent[]} */ events: [],
  /** @type {ZoneEvent | undefined} */ drill: undefined,
  /** @type {Error | undefined} */ failure: undefined,
  // When the last request that was answered left.
  heardAt: performance.now(),
  notableOnly: { overview: true, feeder: false },
  search: '', outcome: '', polls: 0,
};

async function poll() {
  const started = performance.now(), turn = ++now.polls, feeder = choices.get('feeder');
  try {
    const [utility, watch, { events }] = await Promise.all([
      feeder !== null && now.utility || request(['utility']), feeder === null ? undefined : watchZone(feeder, now.watch),
      request(['events'], { ...feeder !== null && { zone: feeder }, notable: String(now.notableOnly[feeder === null ? 'overview' : 'feeder']) })]);
    if (turn === now.polls) Object.assign(now, { utility, watch, events, failure: undefined, heardAt: started });
  } catch (failure) {
    if (turn === now.polls) Object.assign(now, { failure });
    if (failure instanceof Refusal && failure.code === 'unauthenticated') sessionStorage.removeItem('token');
  }
  if (turn !== now.polls) return; // the choice has changed, and another poll has taken over
  draw();
  if (sessionStorage.getItem('token')) setTimeout(() => turn === now.polls && poll(), pollMs);
}

/**
 * @param {string} what
 * @param {Parameters<typeof request>} call
 */
async function order(what, ...call) {
  now.outcome = `${what}: waiting`;
  draw();
  try {
    /** @type {{epochs?: {epoch: number}[], unconfirmed?: string[]}} */
    const { epochs, unconfirmed } = await request(...call);
    now.outcome = epochs ? `${what}: certified in epoch ${epochs.map(e => e.epoch).join(', ')}` : '';
    if (unconfirmed?.length) now.outcome += `. NOT confirmed on the default: ${unconfirmed.join(', ')}`;
  } catch (failure) {
    now.outcome = `${what} FAILED: ${failure instanceof Refusal ? failure.message : 'the API did not answer; it may yet take effect'}`;
  }
  draw();
}

/** @type {HoldButton} */
function holdButton(kind, name, held) {
  const verb = held ? 'Release' : 'Hold';
  const onclick = () => {
    const reason = prompt(`${verb} ${name}? Give a reason for the log.`);
    if (reason !== null) order(`${verb} ${name}`, [kind, name, 'hold'], { reason }, held ? 'DELETE' : 'PUT');
  };
  return now.utility?.access === 'operate' && html('button', { onclick, 'aria-label': `${verb} ${name}` }, verb, kind === 'zones' && ' feeder');
}

function signIn() {
  /** @param {SubmitEvent} event */
  const onsubmit = event => {
    event.preventDefault();
    sessionStorage.setItem('token', String(new FormData(/** @type {HTMLFormElement} */(event.target)).get('token')).trim());
    now.utility = undefined;
    poll();
  };
  return html('form', { onsubmit }, html('p', {}, 'Paste the text of read.token to watch, or of operate.token to give orders too.'),
    html('input', { name: 'token', type: 'password', required: '', pattern: '[ -~]+', 'aria-label': 'Token', autocomplete: 'off' }), html('button', {}, 'Sign in'),
    now.failure && html('p', { class: 'verdict' }, 'That token was refused.'));
}

function content() {
  const { utility, watch } = now;
  if (!utility) return undefined;
  const view = watch ? 'feeder' : 'overview';
  const onclick = () => {
    now.notableOnly[view] = !now.notableOnly[view];
    poll();
  };
  const events = panel(['Events', html('label', {}, html('input', { type: 'checkbox', checked: now.notableOnly[view] && '', onclick }), 'notable only')], eventList(now.events, !watch));
  if (!watch) return overview(utility.zones, now.search, events);
  now.drill = now.events.findLast(e => e.kind === 'drill') ?? (now.drill?.zone === watch.zone.name ? now.drill : undefined);
  const drills = utility.access === 'operate' && utility.drills.map(name => html('button',
    { class: 'drill', onclick: () => order(name, ['zones', watch.zone.name, 'drills', name], {}, 'POST') }, name.replaceAll('-', ' ')));
  return feederView(watch, { holdButton, drills, lastDrill: now.drill && `${clock(now.drill.at).slice(0, -4)} ${now.drill.text}`, events, redraw: draw });
}

const isStale = () => performance.now() - now.heardAt > staleMs;

function draw() {
  const { utility, watch, failure } = now, signedIn = sessionStorage.getItem('token') !== null, stale = isStale();
  const signOut = () => {
    sessionStorage.clear();
    location.reload();
  };
  /** @param {Event} event */
  const oninput = event => {
    now.search = /** @type {HTMLInputElement} */(event.target).value;
    draw();
  };
  document.title = [stale && signedIn && 'STALE', watch?.zone.name, utility?.name, 'epochrelay'].filter(part => part).join(' · ');
  patch(root, html('div', {},
    html('header', {}, html('a', { href: '#' }, html('b', {}, 'epochrelay'), utility && ` ${utility.name}`), watch && html('a', { href: '#' }, '← all feeders'),
      signedIn && utility && [!watch && html('input', { type: 'search', placeholder: 'Find a feeder', 'aria-label': 'Find a feeder', value: now.search, oninput }),
        html('span', { class: 'actions' }, utility.drills.length > 0 && chip('drill', 'training: simulated grid'), chip(stale ? 'alarm' : 'good', stale ? 'stale' : 'live'),
          html('button', { onclick: signOut }, utility.access === 'read' ? 'Sign out (reading only)' : 'Sign out'))]),
    html('div', { role: 'alert' },
      signedIn && (stale || failure instanceof Refusal) && html('p', { class: 'verdict' }, failure instanceof Refusal ? failure.message
        : `The API has not answered for ${age((performance.now() - now.heardAt) / 1000)}, so all of this is old. Switching does not depend on it.`),
      now.outcome && html('p', { class: 'outcome' }, now.outcome, html('button', { onclick: () => { now.outcome = ''; draw(); } }, 'Dismiss'))),
    html('main', { class: signedIn && stale && 'stale', 'data-key': signedIn ? watch?.zone.name ?? '' : 'sign in' }, signedIn ? content() : signIn())));
}

// A token in the address is taken out of it at once, so that it stays out of bookmarks.
function follow() {
  const address = new URLSearchParams(location.hash.slice(1)), token = address.get('token');
  if (token) {
    sessionStorage.setItem('token', token);
    now.utility = undefined; // it says what the old token could do
    address.delete('token');
    choices.set(Object.fromEntries(address));
  }
  if (sessionStorage.getItem('token')) poll();
  else draw();
}

const root = document.body.appendChild(html('div'));
window.onhashchange = follow;
follow();
// A request that hangs must not leave the page looking live.
setInterval(() => isStale() && draw(), pollMs);
