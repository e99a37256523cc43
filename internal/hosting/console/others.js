// Where to go when this API is lost, or is cut off from the feeders.

/** The links keep the view, and leave the token behind, since a loopback address may be another program's on this machine. */
function otherConsoles() {
  const others = now.utility?.other_apis?.filter(api => !now.utility?.stopped_machines?.includes(api.machine)) ?? [];
  return others.length > 0 && html('p', { class: 'verdict', id: 'others' }, 'Go on at another API, and sign in there with the same token: ', others.map(({ machine, centre, url }, i) => [
    i > 0 && ' or ', html('a', { href: new URL(location.hash || '#', url).href }, `${machine}${centre ? ` in ${centre}` : ''}, ${url}`),
    /^(127\.|\[::1\])/.test(new URL(url).host) && ' (from that machine only)']));
}

/** Another API may hear the feeders on show, if this one hears none of them. */
const isCutOff = () => (now.watch ? [now.watch.zone] : now.utility?.zones ?? []).every(z => z.state === 'unheard' || z.state === 'leaderless');
