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

  /** Returns the membership after `keyChanges`. */
  resolveKeys(keyChanges) {
    return new Membership(this.#genesis, keyChanges);
  }

  /** Calls `verify` with the membership after `keyChanges`, and with the pinned one after those changes that are newer. */
  verifySigners(keyChanges, verify) {
    verify(this.resolveKeys(keyChanges));
    if (!this.#pinnedStatement) return;
    try {
      const membership = new Membership(this.#genesis, this.#pinnedStatement.key_changes);
      membership.applyNewerChanges(keyChanges);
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
