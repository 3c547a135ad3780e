// The response types of openapi.yaml that the console uses.

interface Edge {
  from: number;
  to: number;
}

interface ReceiptLock {
  holder_address: string;
  purpose: string;
  expires_at: string | null;
}

interface Freeze {
  reference: string;
  since: string;
}

interface Terms {
  lock?: ReceiptLock;
  freeze?: Freeze;
  indivisible?: boolean;
}

interface OrderState extends Terms {
  id: string;
  kind: string;
  backing: { issuer: number; quantity: string }[];
  owner_address: string;
  controller: number;
  terms?: { warrant?: string };
}

interface OrderItem {
  type: string;
  change?: string;
  inputs: OrderState[];
  outputs: OrderState[];
}

interface Account {
  name: string;
  address: string;
  threshold: number;
  members: string[];
}

interface Approval {
  address: string;
  threshold: number;
  missing_count: number;
  members: { address: string; signed: boolean }[];
}

interface DescribedOrder {
  order: {
    order_id: string;
    reference: string;
    destination: number;
    deadline: string;
    mode: string;
    trusted: number[];
    allow_tainted: boolean;
    net_changes: { owner_address: string; kind: string; quantity: string }[];
    earlier_release?: boolean;
    controller_unverified?: boolean;
    items: OrderItem[];
    approvals?: Approval[];
    cancel_approvals?: Approval[];
  };
  signers: { address: string; role: string; signed: boolean }[];
}

interface Receipt extends Terms {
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
  label: { ledgers: number[]; edges: Edge[]; removed: number[] };
  tainted_by: number[];
  retired_ledgers?: number[];
  shares?: RetiredShare[];
  disputed_by: number[];
  controller_unverified?: boolean;
  taint_unverified?: boolean;
  unavailable_ledgers?: number[];
  moved_to?: number;
  open_order_id?: string;
  slot_key?: string;
  variant?: number;
  warrant?: { number: string; attributes?: { name: string; value: string }[] };
}

interface Outcome {
  outcome: "SAVED" | "REFUSED" | "PENDING";
  order_id: string;
  reason: string;
  unknown_id?: boolean;
  depends_on?: number[];
  destination_retired?: boolean;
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
  failures?: Failure[];
  unavailable_ledgers?: number[];
}

interface RetiredShare {
  kind?: string;
  issuer: number;
  quantity: string;
  status: "replaced" | "issuer_retired" | "not_replaced" | "unknown";
  replacement?: string;
}

interface RetiredStep {
  ledger: number;
  type: string;
  inputs: string[];
  outputs: string[];
  version?: number;
  owner_address?: string;
}

interface HistoryPage extends Page {
  events: LedgerEvent[];
  pruned_ledgers: number[];
  retired_ledgers?: number[];
  retired_steps?: RetiredStep[];
  truncated: boolean;
  copies: Record<string, { ledger: number; variant?: number }>;
  last_state?: Receipt;
  successors?: Receipt[];
}

interface Total {
  kind: string;
  receipt_count: number;
  quantity: string;
}

interface KindTotal extends Total {
  suspect_count: number;
  suspect_quantity: string;
  locked_quantity: string;
  frozen_quantity: string;
}

interface HoldingsPage extends Page {
  ledgers: number[];
  retired_ledgers?: number[];
  receipts: Receipt[];
  receipt_count?: number;
  totals_by_kind?: KindTotal[];
  taint_unverified: boolean;
}

interface Failure {
  ledger: number;
  code: string;
}

interface LedgerStatus {
  ledger: number;
  operator: string;
  faulty: boolean;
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

interface Dispute {
  accused: number;
  description: string;
  reported_by: number[];
}

interface IncidentReport {
  incidents: Incident[];
  disputes: Dispute[];
  failures: Failure[];
}

interface ExposurePage extends Page {
  ledger: number;
  receipt_count?: number;
  totals_by_kind?: (Total & { class: string })[];
  receipts: (Terms & {
    id: string;
    class: string;
    kind: string;
    quantity: string;
    owner_address: string;
    controller: number;
    variant: number;
  })[];
}

// The console's own types.

type Content = Node | string;

interface NetworkStatus {
  ledgers: LedgerStatus[];
  retired: number[];
  timeMs: number;
}

/** One of the records under a receipt ID. */
interface Copy {
  receipt: Receipt;
  /** Empty if a search of all ledgers finds this record. */
  ledger: string;
  /** Selects this record at ledger, if that has several under its ID. */
  slotKey?: string;
  hasOtherCopy?: boolean;
  /** The copy that a link named has no record, so receipt is the result of a search. */
  isSubstitute?: boolean;
}

/** A loaded page. */
interface View {
  render(): Content[];
  /** The page is rendered again when the JSON form of state, or the known faults, change. */
  state?: unknown;
  /** A snapshot is final or expensive, so only a change of the known faults loads it again. */
  isSnapshot?: boolean;
}

interface GraphNode {
  id: number;
  name: string;
  role: string;
  severity: string;
  symbol: string;
}

interface StatementScope {
  as_of: string;
  missing: Failure[];
  retired_ledgers?: number[];
  earlier_times?: Record<string, string>;
}

interface StatementReceipt extends Pick<Receipt, "id" | "status" | "kind" | "quantity" | "lock" | "freeze" | "indivisible"> {
  controller: number;
}

interface HoldingsStatement extends StatementScope {
  ledgers: number[];
  receipt_count: number;
  totals_by_kind: Total[];
  receipts: StatementReceipt[];
}

interface Stock extends StatementScope {
  rows: { issuer: number; kind: string; quantity: string; locked: string; frozen: string }[];
}
