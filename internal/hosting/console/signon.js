// Signing in through the company's provider, and staying signed in.

const signOn = {
  /** @type {{start?: {url: string, state: string, verifier: string}, trouble?: string} | undefined} */ offer: undefined,
  /** @type {string | undefined} */ failure: undefined,
  renewing: false,
};
const askAgainMs = 5000;

/** @param {{token: string, renewal?: string, lasts_s?: number}} session */
function keepSession({ token, renewal = '', lasts_s }) {
  sessionStorage.setItem('token', token);
  sessionStorage.setItem('renewal', renewal);
  sessionStorage.setItem('renewAt', lasts_s === undefined ? '' : `${Date.now() + 1000 * lasts_s / 2}`);
}

// A provider that fails is tried again for as long as the token lasts.
async function renewIfDue() {
  const renewal = sessionStorage.getItem('renewal');
  if (!renewal || signOn.renewing || Date.now() < Number(sessionStorage.getItem('renewAt'))) return;
  signOn.renewing = true;
  const session = await request(['sign-on'], {}, 'POST', { renewal }).catch(() => undefined);
  signOn.renewing = false;
  if (sessionStorage.getItem('renewal') !== renewal) return; // another token has been pasted meanwhile
  if (!session) return sessionStorage.setItem('renewAt', `${Date.now() + askAgainMs}`);
  const lapsed = sessionStorage.getItem('token') === null; // as when the computer has slept
  keepSession(session);
  if (lapsed) follow();
}

/**
 * Takes the provider's answer only if this tab asked for it, and returns to the page that was left.
 * @param {URLSearchParams} answer
 */
async function finishSignOn(answer) {
  const asked = JSON.parse(sessionStorage.getItem('asked') ?? '{}'), code = answer.get('code');
  sessionStorage.removeItem('asked');
  history.replaceState(null, '', asked.page || '#');
  if (answer.get('state') !== asked.state) signOn.failure = 'This tab did not begin that sign-on.';
  else if (!code) signOn.failure = `The provider refused: ${answer.get('error_description') ?? answer.get('error')}`;
  else await request(['sign-on'], {}, 'POST', { code, verifier: asked.verifier }).then(keepSession, failure => { signOn.failure = `Sign-on failed: ${failure.message}`; });
  follow();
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
  const onclick = () => {
    sessionStorage.setItem('asked', JSON.stringify({ ...start, page: location.hash }));
    location.assign(start?.url ?? '');
  };
  return html('div', {}, start && html('p', {}, html('button', { type: 'button', onclick }, 'Sign in with your company account')),
    trouble && html('p', { class: 'verdict' }, `Company accounts cannot be used now, since ${trouble}. A token still works.`),
    signOn.failure && html('p', { class: 'verdict' }, signOn.failure));
}
