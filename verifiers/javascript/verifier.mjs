import { inspect } from 'node:util';
import { check, checkEqual, UnsupportedError } from './errors.mjs';
import { parseStrictJson } from './json.mjs';
import { Membership } from './membership.mjs';
import { verifyReceipt } from './receipt.mjs';
import { verifyRowProof } from './row-proof.mjs';
import { Genesis } from './structures.mjs';

export { UnsupportedError, VerificationError } from './errors.mjs';

const COUNTERSIGNATURE_NOTE = 'A countersignature confirms the ledger, not consent to a row or transaction.';
const VERIFY_BY_TYPE = new Map([['receipt', verifyReceipt], ['rows', verifyRowProof]]);

/** Verifies the documents of one network, and trusts only its genesis file. */
export class Verifier {
  #genesis;

  constructor(genesisBytes) {
    this.#genesis = parseStrictJson(genesisBytes);
    check([1n, 2n, 3n].includes(this.#genesis.version), `genesis version=${this.#genesis.version}, expected 1 to 3`);
    Genesis.validate(this.#genesis, 'genesis');
    this.networkId = new Membership(this.#genesis).networkId;
  }

  /** Returns what the JSON document in `documentBytes` proves, or throws a VerificationError or an UnsupportedError. */
  verifyDocument(documentBytes) {
    const document = parseStrictJson(documentBytes);
    checkEqual('network_id', this.networkId, document.network_id);
    const verify = VERIFY_BY_TYPE.get(document.type);
    if (!verify) throw new UnsupportedError(`document type ${inspect(document.type)} is not supported`);
    checkEqual('document version', 1n, document.version);
    const report = { type: document.type, network_id: this.networkId, ...verify(this.#genesis, document) };
    return report.countersigned_height ? { ...report, summary: [COUNTERSIGNATURE_NOTE] } : report;
  }
}
