import { inspect } from 'node:util';
import { check, checkEqual, UnsupportedError } from './errors.mjs';
import { parseStrictJson } from './json.mjs';
import { verifyStatement } from './ledger.mjs';
import { Membership } from './membership.mjs';
import { verifyReceipt } from './receipt.mjs';
import { verifyRowProof } from './row-proof.mjs';
import { Genesis, StatementDocument } from './structures.mjs';
import { Trust } from './trust.mjs';

export { UnsupportedError, VerificationError } from './errors.mjs';

const COUNTERSIGNATURE_NOTE = 'A countersignature confirms the ledger, not consent to a row or transaction.';
const VERIFY_BY_TYPE = new Map([['receipt', verifyReceipt], ['rows', verifyRowProof]]);

/** Verifies the documents of one network, and trusts only its genesis file. */
export class Verifier {
  #genesis;
  #trust;

  constructor(genesisBytes) {
    this.#genesis = parseStrictJson(genesisBytes);
    check([1n, 2n, 3n, 4n].includes(this.#genesis.version), `genesis version=${this.#genesis.version}, expected 1 to 4`);
    Genesis.validate(this.#genesis, 'genesis');
    this.networkId = new Membership(this.#genesis).networkId;
    this.#trust = new Trust(this.#genesis);
  }

  /** Verifies a document of type `statement`. Later documents must also satisfy its membership, or a newer one. */
  pinStatement(statementBytes) {
    const document = parseStrictJson(statementBytes);
    checkEqual('document type', 'statement', document.type);
    checkEqual('network_id', this.networkId, document.network_id);
    checkEqual('document version', 1n, document.version);
    StatementDocument.validate(document, '$');
    const { statement } = document;
    check(statement.key_changes_after === undefined, 'a trusted statement must not have key_changes_after');
    verifyStatement(this.#trust, statement);
    checkEqual('membership_hash', new Membership(this.#genesis, statement.key_changes).hash, statement.membership_hash);
    this.#trust = new Trust(this.#genesis, statement);
  }

  /** Returns what the JSON document in `documentBytes` proves, or throws a VerificationError or an UnsupportedError. */
  verifyDocument(documentBytes) {
    const document = parseStrictJson(documentBytes);
    checkEqual('network_id', this.networkId, document.network_id);
    const verify = VERIFY_BY_TYPE.get(document.type);
    if (!verify) throw new UnsupportedError(`document type ${inspect(document.type)} is not supported`);
    checkEqual('document version', 1n, document.version);
    const report = { type: document.type, network_id: this.networkId, ...verify(this.#trust, document) };
    return report.countersigned_height ? { ...report, summary: [COUNTERSIGNATURE_NOTE] } : report;
  }
}
