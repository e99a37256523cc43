// The console's frame: signing in, and polling.

// While an order is under way, its progress is asked for more often.
const pollMs = 250, eagerMs = 100, staleMs = 1500;

const now = {
  /** @type {Utility | undefined} */ utility: undefined,
  /** @type {Watch | undefined} */ watch: undefined,
  /** @type {Machines | undefined} */ machines: undefined,
  /** @type {UnprotectedLines | Refusal | undefined} */ lines: undefined,
  /** @type {Error | undefined} */ failure: undefined,
  // When the API last answered, as far as a late answer shows.
  heardAt: performance.now(),
  notableOnly: { overview: true, feeder: false },
  /** @type {Found | undefined} */ found: undefined,
  /** @type {Rollout | Error | undefined} */ rollout: undefined,
  search: '', polls: 0,
  // The address has changed, and the relay or site that it names has yet to be brought into sight.
  seeking: false,
};

/** Names the page on show, unless that is a feeder's, the machines' or the first. */
const pageName = () => choices.get('feeder') === null ? ['orders', 'unprotected', 'record', 'ties'].find(name => choices.get(name) !== null) : undefined;

async function poll() {
  const started = performance.now(), turn = ++now.polls, feeder = choices.get('feeder');
  renewIfDue();
  try {
    const [utility, watch, machines, lines, takeEvents, { rollout }] = await Promise.all([
      feeder !== null && !isCutOff() && now.utility || request(['utility'], { ...glance, fold: 'true' }), feeder === null ? undefined : watchZone(feeder, now.watch),
      feeder === null && choices.get('machines') !== null ? request(['machines']) : undefined,
      pageName() === 'unprotected' ? readLines() : undefined,
      readEvents(feeder),
      request(['rollout']).catch(failure => failure instanceof Refusal ? { rollout: failure } : Promise.reject(failure))]);
    if (turn === now.polls) takeEvents();
    if (turn === now.polls) Object.assign(now, { utility, watch, machines, lines, rollout, failure: undefined, heardAt: Math.max(started, performance.now() - lookMs / 2) });
  } catch (failure) {
    if (turn !== now.polls) return; // it may have had an older token
    now.failure = /** @type {Error} */(failure);
    if (failure instanceof Refusal && now.watch?.zone.name !== feeder) now.watch = undefined;
    if (failure instanceof Refusal && failure.code === 'unauthenticated') sessionStorage.removeItem('token');
  }
  if (turn !== now.polls) return; // the choice has changed, and another poll has taken over
  if (!now.failure) checkOutcomes(turn);
  const pause = outcomes.some(o => o.state === 'waiting') ? started + eagerMs - performance.now() : pollMs;
  if (sessionStorage.getItem('token') && pause <= 0) poll(); // the API then works while this answer is drawn
  else if (sessionStorage.getItem('token')) setTimeout(() => turn === now.polls && poll(), pause);
  draw();
  if (now.seeking && !now.failure) {
    now.seeking = false;
    document.querySelector('tr.chosen')?.scrollIntoView({ block: 'center' });
  }
}

function signIn() {
  /** @param {SubmitEvent} event */
  const onsubmit = event => {
    event.preventDefault();
    keepSession({ token: String(new FormData(/** @type {HTMLFormElement} */(event.target)).get('token')).trim() });
    now.utility = undefined;
    follow();
  };
  return html('form', { onsubmit }, signOnChoice(), html('p', {}, 'Paste your own token. Of the shared ones, read.token watches, and operate.token gives orders too.'),
    html('input', { name: 'token', type: 'password', required: '', pattern: '[ -~]+', 'aria-label': 'Token', autocomplete: 'off' }), html('button', {}, 'Sign in'),
    now.failure && html('p', { class: 'verdict' }, sessionStorage.getItem('endsAt') ? `You are signed out, since ${now.failure.message}` : 'That token was refused.'));
}

function content() {
  const { utility, watch } = now;
  if (!utility) return undefined;
  if (now.machines) return machinesView(now.machines, now.search);
  if (!watch && now.failure && choices.get('feeder') !== null) return undefined;
  switch (!watch && pageName()) {
    case 'orders': return ordersView(utility);
    case 'unprotected': return now.lines instanceof Refusal ? noLinesView(now.lines) : now.lines && unprotectedView(now.lines);
    case 'record': return auditView();
    case 'ties': return tiesView();
  }
  if (!watch) return overview(utility, now.search, now.found, eventPanel(null));
  const events = eventPanel(watch.zone.name), drill = eventLog(watch.zone.name).events.findLast(e => e.kind === 'drill');
  const drills = utility.access === 'operate' && utility.drills.map(name => html('button',
    { class: 'drill', onclick: () => order(name, () => ['done', 'started'], undefined, ['zones', watch.zone.name, 'drills', name], {}, 'POST') }, name.replaceAll('-', ' ')));
  return feederView(watch, { drills, lastDrill: drill && `${clock(drill.at).slice(0, -4)} ${drill.text}`, events, redraw: draw });
}

const isStale = () => performance.now() - now.heardAt > staleMs;

function draw() {
  const { utility, watch, failure } = now, signedIn = sessionStorage.getItem('token') !== null, stale = isStale();
  /** @param {Event} event */
  const oninput = async event => {
    const q = now.search = /** @type {HTMLInputElement} */(event.target).value;
    draw();
    const found = q ? await request(['search'], { q }).catch(() => undefined) : undefined;
    if (q === now.search) now.found = found;
    draw();
  };
  /** @param {KeyboardEvent} event */
  const onkeydown = event => {
    if (event.key === 'Enter' && now.search && !now.machines) goToFound(now.search);
  };
  const page = pageName();
  document.title = [stale && signedIn && 'STALE', watch?.zone.name, utility?.name, 'epochrelay'].filter(part => part).join(' · ');
  patch(root, html('div', {},
    html('header', {}, html('a', { href: '#' }, html('b', {}, 'epochrelay'), utility && ` ${utility.name}`),
      signedIn && utility && page !== 'orders' && html('a', { href: ordersLink }, 'Standing orders'),
      watch || now.machines || page ? html('a', { href: '#' }, '← all feeders') : signedIn && utility &&
        [utility.machine_count > 0 && html('a', { href: machinesLink }, 'Machines'), html('a', { href: tiesLink }, 'Ties'), html('a', { href: auditLink }, 'Record')],
      signedIn && utility && [!watch && !page && html('input', { type: 'search', 'data-key': location.hash, placeholder: 'Find a feeder, relay or site', 'aria-label': 'Find a feeder, relay or site', value: now.search, oninput, onkeydown }),
        html('span', { class: 'actions' }, utility.drills.length > 0 && chip('drill', 'training: simulated grid'), chip(stale ? 'alarm' : 'good', stale ? 'stale' : 'live'),
          utility.user && html('span', { id: 'user' }, `${utility.user.name}, ${utility.user.role}`),
          html('button', { onclick: signOut }, utility.access === 'read' ? 'Sign out (reading only)' : 'Sign out'))]),
    html('div', { role: 'alert' },
      signedIn && (stale || failure instanceof Refusal) && html('p', { class: 'verdict' }, failure instanceof Refusal ? failure.message
        : `The API has not answered for ${age((performance.now() - now.heardAt) / 1000)}, so all of this is old. Switching does not depend on it.`),
      html('div', {}, signedIn && (stale || isCutOff()) && otherConsoles()), html('div', {}, signedIn && sessionWarning()),
      outcomeList()),
    html('main', { class: signedIn && stale && 'stale', 'data-key': signedIn ? watch?.zone.name ?? (page ? `#${page}` : '') : 'sign in' }, signedIn ? [html('div', { class: 'above' }, rolloutPanel(now.rollout, watch?.zone.name)), content()] : signIn())));
}

// A token in the address is taken out of it at once, so that it stays out of bookmarks.
function follow() {
  const address = new URLSearchParams(location.hash.slice(1)), token = address.get('token');
  if (address.has('signed-on')) return void finishSignOn(address);
  if (token) {
    keepSession({ token });
    now.utility = undefined; // it says what the old token could do
    address.delete('token');
    choices.set(Object.fromEntries(address));
  }
  // A search or a dialog belongs to the page that is left.
  Object.assign(now, { seeking: true, search: '', found: undefined, lines: undefined });
  reboots.under = '';
  document.querySelector('dialog')?.close();
  eventLog(choices.get('feeder')).deep = eventFilter !== '';
  if (sessionStorage.getItem('token') && pageName() === 'ties') readTies();
  if (sessionStorage.getItem('token')) poll();
  else draw();
}

const root = document.body.appendChild(html('div'));
window.onhashchange = follow;
follow();
// A request that hangs must not leave the page looking live.
setInterval(() => isStale() && draw(), pollMs);
