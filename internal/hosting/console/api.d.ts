// What the API answers. openapi.yaml says what each field means.

interface Notice { severity: 'alarm' | 'warning' | 'note'; text: string }

interface Change {
  to: string; step: 'reading' | 'preparing' | 'moving'; wave: number; waves: number; stalled: boolean; waits_for: { name: string; why?: string; remedy?: string; may_bypass?: boolean }[];
  reclosing?: string[];
}

interface Pending { name: string; withdrawn?: boolean; waits_for: { name: string; zone: string; why?: string; remedy?: string }[] }

interface Rerouting { name: string; from: string; to?: string; line: string; tie_relay?: string; opens: number; at_relay: boolean; beyond: number[] }

interface ModeMove { relay: string; from: number; to: number; wave: number; made: boolean }

interface Hold { id: string; relay?: string; site?: string; by: string; reason: string; at?: string; certified_at?: string }

interface Shortfall { code: string; relay?: string; text: string; remedy?: string }

interface Holding { held: boolean; hold_list: Hold[]; hold?: Hold; already: boolean; unconfirmed: string[]; closed?: string[]; put_back?: 'done' | 'waiting' | 'refused'; message: string }

interface Ordering { zones: { zone: string; outcome: string; epoch?: number; achieved?: string; why?: string }[]; message: string }

interface ZonePreview { zone: string; now: string | null; relays: number; waves: number; gives_up: string[]; shortfalls?: Shortfall[]; obstacles: string[]; hold_list: Hold[]; moves?: ModeMove[] }

interface Preview { zones: ZonePreview[]; unproven: string[] }

interface Found { found: { kind: string; name: string; zone?: string }[]; more: number }

interface Stay {
  group: number; since: string; moved_by?: string; epoch?: number; held?: boolean; held_unknown?: boolean; unsigned?: boolean; mode?: string; ordered_mode?: string; shortfalls?: Shortfall[]; doubt?: string; certificate?: { epoch: number; term: number; signatures: object };
}

interface Summary {
  name: string; substation: string; state: 'live' | 'leaderless' | 'unheard' | 'unbegun'; age_s: number; epoch: number | null; term: number | null;
  relay_count: number; relays_adapted?: number; relays_silent?: number; relays_metered?: number; metered_age_s?: number; relays_local?: number; relays_astray?: number; holds?: number; agent_count: number; agents_ready: number;
  mode: string | null; ordered_mode: string | null; shortfalls?: Shortfall[]; no_fast_trip?: { cause: string; remedy: string };
  plain_order?: string; modes?: string[]; change?: Change; pending?: Pending[]; bypassed?: string; attention: Notice[];
}

interface Person { name: string; by: string; role: 'reader' | 'operator' | 'supervisor'; zones: string[] }

interface Utility { name: string; plan: string; access: 'read' | 'operate'; user?: Person; drills: string[]; zones: Summary[]; holds: number }

interface Rollout {
  plan: string; steps: string[]; taken: number; instruction: string; zones?: string[];
  nodes?: { node: string; name: string; task?: string }[]; more_nodes?: number; changes?: { name: string; what: string }[];
}
interface NextStep { step: number; ready: boolean; waits_for: string[] }

interface LiveRelay {
  name: string; node: string; group: number | null; assigned: number; default: number; groups: number; epoch: number | null; since?: string; since_doubt?: string;
  lease_s: number; round_trip_s: number | null; age_s?: number; metered: boolean; stale: boolean; silent: boolean; busy: boolean; pinned: boolean; held: boolean; fuse: boolean;
  local: boolean; astray: boolean; unwritable: boolean; commissioning?: 'passed' | 'missing' | 'changed' | 'revoked' | 'void';
  settings?: 'checked' | 'unchecked' | 'wrong' | 'unknown'; why?: { code: string; text: string };
}

interface Switch { name: string; route?: 'home' | 'asked' | 'open' | 'away' | 'unknown'; refused?: string; island?: boolean; logged?: boolean }

interface LiveSite extends Switch {
  transfer: boolean; connected: boolean | null; output: number | null; wish: number | null; cap: number; promise_s: number;
  unbound: boolean; held: boolean; position?: string;
}

interface Zone extends Summary {
  held: boolean | null; hold_list: Hold[]; hold_dates?: Omit<Hold, 'by' | 'reason'>[]; mode_orders?: Hold[]; moves: ModeMove[]; certificate?: { plan: string };
  agents: { node: string; health: string; leads: boolean; out: boolean }[]; relays: LiveRelay[]; sites: LiveSite[]; transfers: Switch[];
}

interface Standing { known: boolean; connected: boolean; permitted: boolean; position?: string; declined?: string; doubt?: string; driven?: boolean; live?: boolean; sheds?: string[] }

interface ZoneEvent { id: number; at: string; kind: string; notable: boolean; zone: string; epoch?: number; text: string; doubt?: string; by?: string; reason?: string }

// What the console keeps of the feeder on show.

/** A relay's part in a switch. */
interface Move { relay: number; from: number; to: number; afterMs: number; at?: string; doubt?: string }

interface Watch {
  zone: Zone; feeder: Feeder & { reroutings: Rerouting[] };
  /** What the nodes of the transfers that may be asked for or open say, if they answer. */
  ties: Map<string, Standing | undefined>;
  /** state was solved for the groups and caps in solvedFor. */
  state: State; solvedFor: string;
  /** The last switch, and when the console saw it. */
  moves: Move[]; movedAt: number;
}

/** How the thing that was ordered stands now. met says that this is what the order asked for, and lost that it can be given again. */
interface Present { text: string; met: boolean; lost?: boolean }

/** Reads what an order's outcome rests on, or fails if that is not known. The answer is undefined after a failure. */
type Facts = (answer: any) => Promise<{ contradict: boolean | undefined; detail: unknown; present?: Present }>;

/** What has come of an order. */
interface Outcome {
  what: string; state: 'waiting' | 'done' | 'partly' | 'failed'; verdict?: string; text: string; key: number; at: string;
  /** check reads its facts, at each poll after afterPoll. detail is how they first stood. */
  check?: () => ReturnType<Facts>; afterPoll?: number; checking?: boolean; detail?: string;
  /** past says that they have changed since, and unsure that they could not be read. */
  past?: boolean; unsure?: boolean; present?: Present; repeat?: () => void;
  /** It was to place a hold. */
  holds?: boolean;
}
