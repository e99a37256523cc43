// What the API says of standing orders, of ties on a fire day, and of the other APIs.

interface OrderTerms { mode: string; at?: string; until?: string }

/** A standing order as one of its feeders has it. */
interface ZoneOrder extends OrderTerms {
  id: string; by: string; reason: string; given_at: string; for_rollout?: boolean; unsaved?: boolean; cancelled_by?: string; ended?: boolean;
  zone: string; state: 'met' | 'scheduled' | 'overdue' | 'unmet'; why?: string;
}

interface Summary { orders?: ZoneOrder[] }

interface Preview { bad_names?: string[] }

interface Utility { other_apis?: { machine: string; centre?: string; url: string }[] }

interface Switch { fire_day?: boolean; declined_in_fire?: string }
