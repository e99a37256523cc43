// What the API answers. openapi.yaml says what each field means.

interface Notice { severity: 'alarm' | 'warning' | 'note'; text: string }

interface Summary {
  name: string; substation: string; state: 'live' | 'leaderless' | 'unheard'; age_s: number; epoch: number; term: number;
  relay_count: number; relays_adapted: number; relays_silent: number; holds: number; agent_count: number; agents_ready: number;
  attention: Notice[];
}

interface Utility { name: string; plan: string; access: 'read' | 'operate'; drills: string[]; zones: Summary[] }

interface LiveRelay {
  name: string; node: string; group: number; assigned: number; default: number; epoch: number; since?: string;
  lease_s: number; round_trip_s: number; stale: boolean; silent: boolean; busy: boolean; pinned: boolean; held: boolean; fuse: boolean;
}

interface LiveSite {
  name: string; transfer: boolean; connected: boolean; output: number; wish: number; cap: number; promise_s: number;
  unbound: boolean; held: boolean; refused?: string;
}

interface Zone extends Summary {
  held: boolean; certificate?: { plan: string };
  agents: { node: string; health: string; leads: boolean }[]; relays: LiveRelay[]; sites: LiveSite[];
}

interface ZoneEvent { id: number; at: string; kind: string; notable: boolean; zone: string; epoch?: number; text: string }

// What the console keeps of the feeder on show.

/** A relay's part in a switch. */
interface Move { relay: number; from: number; to: number; afterMs: number }

interface Watch {
  zone: Zone; feeder: Feeder;
  /** state was solved for the groups and caps in solvedFor. */
  state: State; solvedFor: string;
  /** The last switch, and when the console saw it. */
  moves: Move[]; movedAt: number;
}

type HoldButton = (kind: 'zones' | 'relays' | 'sites', name: string, held: boolean) => Child;
