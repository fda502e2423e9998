import { check, VerificationError } from './errors.mjs';
import { Membership } from './membership.mjs';
import { StatementPayload } from './structures.mjs';

/** A genesis file and, optionally, a verified statement proof that shows which keys are retired. */
export class Trust {
  #genesis;
  #pinnedStatement;

  constructor(genesis, pinnedStatement) {
    this.#genesis = genesis;
    this.#pinnedStatement = pinnedStatement;
  }

  /** Returns the membership after the key changes of `signed`, which may start within those of the pinned statement. */
  resolveKeys({ key_changes_after: after, key_changes: keyChanges = [] }) {
    if (after === undefined) return new Membership(this.#genesis, keyChanges);
    const membership = new Membership(this.#genesis);
    const isFound = (this.#pinnedStatement?.key_changes ?? []).some((change) => {
      membership.applyChange(change);
      return membership.hash === after;
    });
    check(isFound, `the document omits the key changes up to membership_hash=${after}; pin a trusted statement with that membership or a later one`);
    keyChanges.forEach((change) => membership.applyChange(change));
    return membership;
  }

  /** Calls `verify` with the result of resolveKeys, and with the pinned one after those changes that are newer. */
  verifySigners(signed, verify) {
    verify(this.resolveKeys(signed));
    if (!this.#pinnedStatement) return;
    try {
      const membership = new Membership(this.#genesis, this.#pinnedStatement.key_changes);
      membership.applyNewerChanges(signed.key_changes);
      verify(membership);
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      throw new VerificationError(`the signatures do not satisfy the membership of the trusted statement: ${error.message}`);
    }
  }

  /** Rejects a statement that has the epoch and last height of the pinned one, but other content. */
  checkStatement(statement) {
    const pinned = this.#pinnedStatement;
    if (pinned?.epoch !== statement.epoch || pinned.last_height !== statement.last_height) return;
    const isEqual = StatementPayload.encode(pinned).equals(StatementPayload.encode(statement));
    check(isEqual, `the statement at height=${statement.last_height} differs from the trusted statement`);
  }
}
