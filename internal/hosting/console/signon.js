// Signing in through the company's provider, and staying signed in.

/** @typedef {{url: string, narrower?: string[], state: string, verifier: string}} SignOnStart */

const signOn = {
  /** @type {{start?: SignOnStart, trouble?: string} | undefined} */ offer: undefined,
  /** @type {string | undefined} */ failure: undefined,
  renewing: false,
};
const askAgainMs = 5000;

// A person's other tabs would otherwise go on giving orders in their name, even one that is now closed or on another page.
// So the browser counts each person's sign-outs, and a session lasts only while that count is as it began.
const signOutsOf = (/** @type {string} */ subject) => localStorage.getItem(`sign-outs of ${subject}`) ?? '0';

function leaveSession() {
  sessionStorage.clear();
  location.reload();
}

function followSignOuts() {
  const subject = sessionStorage.getItem('subject');
  if (subject && sessionStorage.getItem('signOuts') !== signOutsOf(subject)) leaveSession();
}
followSignOuts();
for (const event of ['storage', 'pageshow']) addEventListener(event, followSignOuts);

function signOut() {
  const subject = sessionStorage.getItem('subject');
  if (subject) localStorage.setItem(`sign-outs of ${subject}`, `${Number(signOutsOf(subject)) + 1}`);
  leaveSession();
}

/** @param {{token: string, renewal?: string, subject?: string, lasts_s?: number}} session */
function keepSession({ token, renewal = '', subject = '', lasts_s }) {
  const after = (/** @type {number} */ share) => lasts_s === undefined ? '' : `${Date.now() + 1000 * lasts_s * share}`;
  const session = { token, renewal, subject, signOuts: signOutsOf(subject), renewAt: after(1 / 2), endsAt: after(1), overdue: '' };
  for (const [key, value] of Object.entries(session)) sessionStorage.setItem(key, value);
}

// A provider that is down is tried again for as long as the token lasts.
async function renewIfDue() {
  const renewal = sessionStorage.getItem('renewal'), renewAt = sessionStorage.getItem('renewAt');
  if (!renewAt || signOn.renewing || Date.now() < Number(renewAt)) return;
  signOn.renewing = true;
  const token = sessionStorage.getItem('token');
  sessionStorage.setItem('renewAt', `${Date.now() + askAgainMs}`);
  await (renewal ? renewWith(renewal) : renewThroughProvider());
  if (sessionStorage.getItem('token') === token) sessionStorage.setItem('overdue', 'yes');
  signOn.renewing = false;
}

/** @param {string} renewal */
async function renewWith(renewal) {
  const answer = await request(['sign-on'], {}, 'POST', { renewal }).catch(failure => failure);
  if (sessionStorage.getItem('renewal') !== renewal) return; // another token has been pasted meanwhile
  if (answer instanceof Refusal && answer.code === 'unauthenticated') {
    sessionStorage.setItem('renewal', '');
    sessionStorage.setItem('renewAt', `${Date.now()}`);
  }
  if (answer instanceof Error) return;
  const lapsed = sessionStorage.getItem('token') === null; // as when the computer has slept
  keepSession(answer);
  if (lapsed) follow();
}

// This leaves the page for a moment, so it waits while that would lose somebody's work. It is tried once for each token.
async function renewThroughProvider() {
  const isBusy = () => document.querySelector('dialog[open]') || outcomes.some(o => o.state === 'waiting') || document.activeElement?.matches('input, textarea');
  const token = sessionStorage.getItem('token');
  if (isBusy()) return;
  const { start } = await request(['sign-on']).catch(() => ({}));
  if (!start || isBusy() || sessionStorage.getItem('token') !== token) return;
  sessionStorage.setItem('renewAt', '');
  goToProvider({ ...start, page: location.hash, isRenewal: true });
}

/** @param {SignOnStart & {page: string, isRenewal?: boolean}} asked */
function goToProvider(asked) {
  const address = new URL(asked.url);
  if (asked.isRenewal) address.searchParams.set('prompt', 'none');
  sessionStorage.setItem('asked', JSON.stringify(asked));
  location.assign(address);
}

/**
 * Takes the provider's answer only if this tab asked for it, and returns to the page that was left.
 * @param {URLSearchParams} answer
 */
async function finishSignOn(answer) {
  const asked = JSON.parse(sessionStorage.getItem('asked') ?? '{}'), code = answer.get('code'), [url, ...narrower] = asked.narrower ?? [];
  sessionStorage.removeItem('asked');
  history.replaceState(null, '', asked.page || '#');
  // The provider may now remember somebody else, who has signed in since in another tab.
  const keep = (/** @type {{token: string, subject: string}} */ session) => {
    if (!asked.isRenewal || session.subject === sessionStorage.getItem('subject')) keepSession(session);
  };
  if (answer.get('state') !== asked.state) signOn.failure = 'This tab did not begin that sign-on.';
  else if (answer.get('error') === 'invalid_scope' && url) return goToProvider({ ...asked, url, narrower });
  else if (!code) signOn.failure = `The provider refused: ${answer.get('error_description') ?? answer.get('error')}`;
  else await request(['sign-on'], {}, 'POST', { code, verifier: asked.verifier }).then(keep, failure => { signOn.failure = `Sign-on failed: ${failure.message}`; });
  follow();
}

function sessionWarning() {
  const endsAt = Number(sessionStorage.getItem('endsAt')), isStuck = !sessionStorage.getItem('renewAt') || sessionStorage.getItem('overdue');
  return endsAt > 0 && isStuck && html('p', { class: 'verdict' }, `Your session has not been renewed, and ends at ${new Date(endsAt).toLocaleTimeString()}. You will then have to sign in again.`);
}

async function askForOffer() {
  signOn.offer ??= {};
  signOn.offer = await request(['sign-on']).catch(() => ({}));
  if (signOn.offer?.trouble && !sessionStorage.getItem('token')) setTimeout(askForOffer, askAgainMs);
  else if (sessionStorage.getItem('token')) signOn.offer = undefined;
  draw();
}

function signOnChoice() {
  if (!signOn.offer) askForOffer();
  const { start, trouble } = signOn.offer ?? {};
  return html('div', {}, start && html('p', {}, html('button', { type: 'button', onclick: () => goToProvider({ ...start, page: location.hash }) }, 'Sign in with your company account')),
    trouble && html('p', { class: 'verdict' }, `Company accounts cannot be used now, since ${trouble}. A token still works.`),
    signOn.failure && html('p', { class: 'verdict' }, signOn.failure));
}
