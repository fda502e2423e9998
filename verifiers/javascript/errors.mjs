import { inspect } from 'node:util';

/** The document is malformed or not authentic. */
export class VerificationError extends Error {}

/** The document is of a type that this verifier does not implement. It may be authentic. */
export class UnsupportedError extends Error {}

/** Throws a VerificationError with `message` unless `condition` is truthy. */
export function check(condition, message) {
  if (!condition) throw new VerificationError(message);
}

/** Compares two primitive values. `name` identifies them in the error message. */
export function checkEqual(name, expected, actual) {
  if (expected === actual) return;
  const formatOperand = (value) => (typeof value === 'bigint' ? String(value) : inspect(value));
  throw new VerificationError(`${name}: expected ${formatOperand(expected)}, actual ${formatOperand(actual)}`);
}

/** Requires exactly one of the members `first` and `second` in `object`. */
export function checkExactlyOne(object, first, second) {
  check(first in object !== second in object, `expected exactly one of the members ${first} and ${second}`);
}
