// The structures of docs/reference/formats.md and the documents of docs/reference/proof-formats.md.
import {
  bool, bytes, concatenate, defineFixedBytes, defineList, defineOptional, defineStructure, defineUnion, string, uvarint, varint,
} from './encoding.mjs';

const defineOptionalList = (elementType) => defineOptional(defineList(elementType), []);
const hash = defineFixedBytes(32);
const key = defineFixedBytes(32);
const signature = defineFixedBytes(64);
const path = defineOptionalList(hash);
const optionalHash = {
  validate: defineOptional(hash).validate,
  encode: (value) => (value ? concatenate(Buffer.of(1), hash.encode(value)) : Buffer.of(0)),
};

const LIMIT_NAMES = [
  'quorum_numerator', 'quorum_denominator', 'max_transaction_bytes', 'max_transaction_reads', 'max_transaction_writes',
  'max_row_bytes', 'max_transaction_work_bytes', 'max_tables', 'conflict_window_writes', 'schema_step_rows',
  'max_submission_bytes', 'max_submission_transactions', 'max_batch_bytes', 'max_batch_submissions',
  'max_batch_transactions', 'submissions_per_second', 'max_clock_skew_milliseconds', 'interval_milliseconds',
  'interval_batches', 'interval_transactions', 'max_party_node_changes',
];
const laterLimit = {
  validate: defineOptional(uvarint).validate,
  encode: (value) => (value === undefined ? Buffer.alloc(0) : uvarint.encode(value)),
};
const Limits = defineStructure({
  ...Object.fromEntries(LIMIT_NAMES.map((name) => [name, uvarint])),
  max_party_mib_per_hour: laterLimit, trust_period_hours: laterLimit, base_mib: laterLimit,
});
const Node = defineStructure({
  id: uvarint, name: string, role: string, party: uvarint, public_key: key, address: string,
});
const Party = defineStructure({ id: uvarint, name: string, admin_key: key, nodes: defineOptionalList(Node) });
export const Genesis = defineStructure({
  version: uvarint, name: string, parties: defineList(Party), log_nodes: defineList(Node), limits: Limits,
  databases: defineOptionalList(string),
});

const BranchChange = defineStructure({ surviving_height: uvarint, surviving_root: hash, log_nodes: defineList(Node) });
// Only the tag of the action says whether the list is encoded.
const PossessionProofs = { ...defineOptionalList(signature), encode: () => Buffer.alloc(0) };
const PlainAction = defineUnion({
  admit_party: Party,
  remove_party: uvarint,
  set_admin_key: defineStructure({ party: uvarint, admin_key: key }),
  set_party_nodes: defineStructure({ party: uvarint, nodes: defineOptionalList(Node), possession_proofs: PossessionProofs }),
  replace_log_node: defineStructure({ removed: uvarint, added: Node }),
  set_limits: Limits,
  activate_format: uvarint,
  recover_fork: BranchChange,
  change_branch: BranchChange,
}, { change_branch: 10 });
const VERSIONED_LIMITS_TAG = 9;
const PROVEN_NODES_TAG = 11;
const Action = {
  validate: PlainAction.validate,
  encode(value) {
    if (value.set_limits?.max_party_mib_per_hour !== undefined) {
      return concatenate(Buffer.of(VERSIONED_LIMITS_TAG, value.set_limits.base_mib === undefined ? 2 : 4), Limits.encode(value.set_limits));
    }
    const encoded = PlainAction.encode(value);
    const proofs = value.set_party_nodes?.possession_proofs ?? [];
    if (proofs.length === 0) return encoded;
    return concatenate(Buffer.of(PROVEN_NODES_TAG), encoded.subarray(1), defineList(signature).encode(proofs));
  },
};
export const Proposal = defineStructure({ epoch: uvarint, sequence: uvarint, previous_hash: hash, action: Action });
const Approval = defineStructure({ party: uvarint, signature });
const keyChanges = defineOptionalList(defineStructure({ ...Proposal.fields, approvals: defineList(Approval) }));

export const Header = defineStructure({
  format_version: uvarint, epoch: uvarint, term: uvarint, height: uvarint, timestamp: varint, previous_hash: hash,
  first_position: uvarint, transaction_count: uvarint, transaction_root: hash, submission_count: uvarint,
  submission_root: hash, config_change_hash: optionalHash,
});
export const CheckpointPayload = defineStructure({ term: uvarint, height: uvarint, root: hash });
export const StatementPayload = defineStructure({
  first_height: uvarint, last_height: uvarint, log_root: hash, result_root: hash, key_index_root: hash,
  membership_hash: hash,
});
export const TableSummary = defineStructure({
  table: uvarint, version_count: uvarint, version_root: hash, bitmap_root: hash,
});
export const AbortFields = defineStructure({
  table: defineOptional(uvarint, 0n), key: defineOptional(bytes, ''), winning_position: defineOptional(uvarint, 0n),
  detail: defineOptional(string, ''),
});
export const ResultLeaf = defineStructure({ height: uvarint, outcomes_root: hash, state_digest: hash });

const Signature = defineStructure({ node: uvarint, signature });
const signedFields = { epoch: uvarint, signatures: defineList(Signature), key_changes_after: defineOptional(hash), key_changes: keyChanges };
const documentFields = { type: string, version: uvarint, network_id: hash };
const StatementProof = defineStructure({ ...StatementPayload.fields, ...signedFields });
const HeaderProof = defineStructure({ header: Header, log_path: path });

export const StatementDocument = defineStructure({ ...documentFields, statement: StatementProof });

export const Receipt = defineStructure({
  ...documentFields,
  transaction_hash: hash, position: uvarint, height: uvarint, outcome: string, affected_rows: uvarint,
  abort: defineOptional(defineStructure({ reason: string, ...AbortFields.fields })),
  transaction_path: path, outcome_path: path,
  ...HeaderProof.fields,
  checkpoint: defineStructure({ ...CheckpointPayload.fields, ...signedFields }),
  state_digest: hash,
  attestation: defineOptional(defineStructure({ ...Signature.fields, key_changes_after: defineOptional(hash), key_changes: keyChanges })),
  countersigned: defineOptional(defineStructure({ statement: StatementProof, log_path: path, result_path: path })),
});

const TableLookup = defineStructure({ first_index: uvarint, leaves: defineOptionalList(TableSummary), path });
const VersionProof = defineStructure({ index: uvarint, encoded: bytes, path });
const RowProof = defineStructure({
  ...VersionProof.fields,
  successor: defineOptional(VersionProof),
  live: defineOptional(defineStructure({ leaf: defineFixedBytes(256), path })),
});

export const Run = defineStructure({ first_height: uvarint, last_height: uvarint, section_count: uvarint, section_root: hash });
export const Section = defineStructure({ table: uvarint, index: uvarint, completes_index: bool, block_count: uvarint, block_root: hash });
export const BaseRun = defineStructure({ first_base: uvarint, last_base: uvarint, last_height: uvarint, section_count: uvarint, section_root: hash });
export const BaseSection = defineStructure({
  table: uvarint, index: uvarint, kind: uvarint, leaf_count: uvarint, leaf_root: hash, directory_length: uvarint, directory_hash: hash,
});
const BlockRange = defineStructure({ first_block: defineOptional(uvarint), blocks: defineOptionalList(bytes), block_path: path });
const KeyRangeProof = defineStructure({
  base_runs: defineOptionalList(BaseRun),
  runs: defineList(Run),
  base_run_proofs: defineOptionalList(defineStructure({
    first_section: uvarint, sections: defineOptionalList(BaseSection), section_path: path, ranges: defineOptionalList(BlockRange),
  })),
  run_proofs: defineList(defineStructure({
    section: defineStructure({ first_index: uvarint, leaves: defineOptionalList(Section), path }), ...BlockRange.fields,
  })),
});

export const RowsDocument = defineStructure({
  ...documentFields,
  height: uvarint,
  statement: StatementProof,
  batch: HeaderProof,
  time: defineOptional(defineStructure({ timestamp: varint, next_batch: HeaderProof })),
  state: defineStructure({
    height: uvarint, outcomes_root: hash, table_count: uvarint, table_root: hash, result_path: path,
  }),
  catalog: TableLookup,
  schema: RowProof,
  range: defineStructure({ index: uvarint, from: bytes, to: bytes }),
  table: TableLookup,
  key_index: defineOptional(KeyRangeProof),
  rows: defineOptionalList(RowProof),
  later_rows: defineOptionalList(VersionProof),
  disclosures: defineOptionalList(defineStructure({ position: uvarint, index: uvarint, payload_key: bytes, payload: bytes })),
  erasures: defineOptional(defineStructure({
    table: TableLookup, requests: defineOptionalList(defineStructure({ index: uvarint, encoded: bytes, path, batch: HeaderProof })),
  })),
});
