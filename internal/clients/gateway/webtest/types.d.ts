// The response types of openapi.yaml that the console uses.

interface Receipt {
  id: string;
  version: number;
  kind: string;
  quantity: string;
  status: string;
  confirmed: boolean;
  backing: { issuer: number; quantity: string }[];
  owner: string | null;
  owner_address: string | null;
  controller: number | null;
  label: { ledgers: number[]; edges: { from: number; to: number }[]; removed: number[] };
  tainted_by: number[];
  disputed_by: number[];
  controller_unverified?: boolean;
  unavailable_ledgers?: number[];
  moved_to?: number;
  open_order_id?: string;
  warrant?: { number: string; attributes?: { name: string; value: string }[] };
}

interface Outcome {
  outcome: "SAVED" | "REFUSED" | "PENDING";
  order_id: string;
  reason: string;
  receipts: Receipt[];
}

interface LedgerEvent {
  type: string;
  description: string;
  ledger: number;
  time: string;
  order_id?: string;
  inputs?: { id: string; version: number }[];
  receipts?: Receipt[];
}

interface Page {
  next_cursor: string | null;
  taint_unverified?: boolean;
  unavailable_ledgers?: number[];
}

interface HistoryPage extends Page {
  events: LedgerEvent[];
  pruned_ledgers: number[];
  truncated: boolean;
}

interface Failure {
  ledger: number;
  code?: string;
  error: string;
}

interface LedgerStatus {
  ledger: number;
  ready: boolean;
  policies: { manual_endorsement: boolean; require_confirmed: boolean; accepted_sources: number[] } | null;
  backlog_error?: string;
  backlog_error_code?: string;
  open_order_count: number;
  faulty_ledgers: number[];
  replicas: {
    replica: number;
    reachable: boolean;
    ready: boolean;
    cause?: string;
    leader: boolean;
    height: number;
    requests_committed: number;
  }[];
  channels: { peer: number; batch_count: number; bytes: number; stalled_seconds: number }[];
  stuck_orders: { order_id: string; waits_for: string; ledgers: number[] }[];
}

interface Incident {
  accused: number;
  kind: string;
  description: string;
  committed_by?: number[];
}

interface ExposurePage extends Page {
  totals_by_kind: { class: string; kind: string; receipt_count: number; quantity: string }[];
  receipts: { id: string; class: string; kind: string; quantity: string; owner_address: string; controller: number }[];
  failures: Failure[];
}

type Content = Node | string;
