import { createHash } from 'node:crypto';
import { decodeHex } from './encoding.mjs';
import { check, checkEqual } from './errors.mjs';

/** The first input byte of each use of SHA-256. */
export const Domain = { leaf: 0, node: 1, genesis: 2, proposal: 4, membership: 6, stateDigest: 8, keyIndex: 9, keyIndexWithBases: 13 };

/** Returns the hexadecimal SHA-256 hash of the `domain` byte and the Buffers in `parts`. */
export function computeHash(domain, ...parts) {
  return createHash('sha256').update(Buffer.concat([Buffer.of(domain), ...parts])).digest('hex');
}

export const hashLeaf = (...parts) => computeHash(Domain.leaf, ...parts);
const hashNode = (left, right) => computeHash(Domain.node, decodeHex(left), decodeHex(right));

/** Returns the root of a tree of `size` leaves, given the hash and the inclusion path of the leaf at `index`. */
export function computeInclusionRoot(leafHash, index, size, path = []) {
  check(0n <= index && index < size, `leaf index=${index} is outside a tree of size=${size}`);
  const isLeftSibling = [];
  for (let lastIndex = size - 1n; lastIndex > 0n; index >>= 1n, lastIndex >>= 1n) {
    if ((index ^ 1n) <= lastIndex) isLeftSibling.push(index % 2n === 1n);
  }
  checkEqual('inclusion path length', isLeftSibling.length, path.length);
  return path.reduce(
    (hash, sibling, level) => (isLeftSibling[level] ? hashNode(sibling, hash) : hashNode(hash, sibling)),
    leafHash,
  );
}

/** Returns the sizes of the fewest complete subtrees over the leaves [begin, end). */
function computeCoverSizes(begin, end) {
  const sizes = [];
  while (begin < end) {
    let size = 1n;
    while (begin % (2n * size) === 0n && 2n * size <= end - begin) size *= 2n;
    sizes.push(size);
    begin += size;
  }
  return sizes;
}

/** Returns the root of a tree of `size` leaves, given at least one adjacent leaf hash from `begin` and the range path. */
export function computeRangeRoot(leafHashes, begin, size, path = []) {
  const end = begin + BigInt(leafHashes.length);
  check(begin < end && end <= size, `leaf range [${begin}, ${end}) is empty or outside a tree of size=${size}`);
  const leftSizes = computeCoverSizes(0n, begin);
  const rightSizes = computeCoverSizes(end, size);
  checkEqual('range path length', leftSizes.length + rightSizes.length, path.length);
  const sizes = [...leftSizes, ...leafHashes.map(() => 1n), ...rightSizes];
  const hashes = [...path.slice(0, leftSizes.length), ...leafHashes, ...path.slice(leftSizes.length)];

  const stack = [];
  hashes.forEach((hash, index) => {
    let subtree = { hash, size: sizes[index] };
    while (stack.at(-1)?.size === subtree.size) {
      subtree = { hash: hashNode(stack.pop().hash, subtree.hash), size: 2n * subtree.size };
    }
    stack.push(subtree);
  });
  return stack.map((subtree) => subtree.hash).reduceRight((right, left) => hashNode(left, right));
}
