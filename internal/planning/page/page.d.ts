// The types of the drawing functions.

/** What can go inside an element. Anything false, null or undefined is left out. */
type Child = Node | string | number | false | null | undefined | Child[];

/** A name that starts with "on" takes a handler. False and undefined leave an attribute out. */
type Attributes = Record<string, string | number | false | undefined | ((event: any) => unknown)>;

type Maker = (tag: string, attributes?: Attributes, ...children: Child[]) => Element;

interface DrawnSite { name: string; kind: string; kva: number }

interface DrawnRelay {
  name: string;
  /** An index, or -1 at the busbar. Parents come first. */
  parent: number;
  group: number | null; groups: number;
  /** Its default, if that is not the last of its groups. */
  normal?: number;
  sites: DrawnSite[];
  /** state is a word such as "open"; any other than that or none is drawn as in use. */
  ties: { name: string; state: string }[];
  colour?: string;
  /** Its own line is isolated, or another within its section is. */
  open?: boolean; split?: boolean;
  /** How its line is drawn, if the substation is not known to feed it. */
  supply?: { colour: string; text: string; dashed?: boolean };
  /** It may have left its group. */
  unsure?: boolean;
  /** Replaces the sites' size. */
  caption?: string;
  /** Draws more, around the centre of its square. */
  marks?: (x: number, y: number) => Child;
}

interface Axis { from: number; to: number; title: string; format?: (value: number) => string }

/** An overcurrent element, as in the plan. */
interface Overcurrent { curve: string; pickup_a: number; tms: number; stages?: { pickup_a: number; delay_s: number }[]; backstop_s: number;
  adder_s?: number; flat_at?: number; flat_up_to?: number; reset?: string; table?: { points: number[][]; clearing?: number[][] } }

/** One element of some of a relay's groups, and of the active one's fast shots. Normal is the number of its default. */
interface Curves {
  name: string; key: string; colour: string; active: number; normal: number;
  groups: { number: number; element?: Overcurrent }[]; fast: (Overcurrent | undefined)[];
}

/** The fastest and the slowest edge of each curve: multiples of pickup, and seconds with a TMS of 1. */
type Shapes = Record<string, { points: [number, number][]; adder_s: number }[]>;

/** Amps, and the operate time in seconds or null with no pickup. */
type Seen = [number, number | null];

interface MarkedFault { name: string; primary: Seen; backup: Seen; needed_s: number; wait_s?: number }

interface Series { colour: string; count: number; steps: { ms: number; share: number }[] }

/** Role is what the legend calls it, and use names its modes. */
interface TrackGroup { role: string; use: string }

interface Track { name: string; groups: TrackGroup[]; moves: { at: number; group: number }[] }

/** relay is -1 for the whole zone. */
interface Mark { from: number; to: number; relay: number; kind: 'fault' | 'failure' | 'violation'; text: string }
