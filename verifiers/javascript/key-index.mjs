// Key range proofs of a primary index, as in docs/reference/proof-formats.md. Keys are lowercase hexadecimal, which has their byte order.
import { decodeHex, defineList, Reader } from './encoding.mjs';
import { check, checkEqual, UnsupportedError } from './errors.mjs';
import { computeHash, computeRangeRoot, Domain, hashLeaf } from './merkle.mjs';
import { BaseRun, BaseSection, Run, Section } from './structures.mjs';

const [CURRENT_KIND, REMOVED_KIND] = [0n, 1n];
const [NULL_TAG, STRING_TAG, ZERO_TAG] = [0, 1, 0x80];
const INTEGER_BITS = { TINYINT: 8n, SMALLINT: 16n, MEDIUMINT: 24n, INT: 32n, BIGINT: 64n };
const STRING_TYPES = ['CHAR', 'VARCHAR', 'TEXT', 'BINARY', 'VARBINARY', 'BLOB'];

function skipInteger(reader, tag, column) {
  const length = Math.abs(tag - ZERO_TAG);
  const magnitude = reader.readFixed(length).map((byte) => (tag < ZERO_TAG ? ~byte : byte));
  const value = BigInt(`0x0${magnitude.toString('hex')}`) * (tag < ZERO_TAG ? -1n : 1n);
  const lowest = column.isUnsigned ? 0n : -1n << (INTEGER_BITS[column.type] - 1n);
  check(magnitude[0] !== 0 && lowest <= value && value < lowest + (1n << INTEGER_BITS[column.type]), `column ${column.name} cannot hold the value of a bound`);
}

/** Checks that `bound` is whole values of the leading columns of the primary key. */
export function validateBound(schema, bound) {
  const reader = new Reader(decodeHex(bound));
  for (const column of schema.primaryKey.map((id) => schema.columns.find((candidate) => candidate.id === id))) {
    if (reader.remaining.length === 0) return;
    const tag = reader.readByte();
    if (tag === NULL_TAG) continue;
    if (column.type in INTEGER_BITS) {
      skipInteger(reader, tag, column);
    } else if (STRING_TYPES.includes(column.type)) {
      check(tag === STRING_TAG && reader.remaining.includes(0), `a bound has no string for column ${column.name}`);
      reader.readFixed(reader.remaining.indexOf(0) + 1);
    } else {
      throw new UnsupportedError(`a bound on a column of type ${column.type} is not supported`);
    }
  }
  reader.checkEnd('a bound');
}

/** Returns the entries of a Block or, with 4 as `sharedLengthFactor`, of a Leaf. `number` is the height or version. */
function decodeEntries(encoded, sharedLengthFactor) {
  const entries = [];
  for (let reader = new Reader(decodeHex(encoded)), key = '', number = 0n; reader.remaining.length > 0; ) {
    const sharedLength = reader.readUvarint() / sharedLengthFactor;
    check(2n * sharedLength <= key.length, `shared_length=${sharedLength} exceeds the previous key`);
    key = key.slice(0, 2 * Number(sharedLength)) + reader.readBytes().toString('hex');
    number += reader.readVarint();
    entries.push({ key, number });
  }
  return entries;
}

/** Verifies that `leafHashes` are adjacent in a tree, and that `orders`, one per element of those leaves, reach both sides of 0. */
function verifyEnclosure(name, { size, root }, leafHashes, firstIndex, path, orders) {
  checkEqual(`root of the ${name}`, root, computeRangeRoot(leafHashes, firstIndex, size, path));
  const reachesLower = firstIndex === 0n || orders.some(({ lower }) => lower <= 0);
  const reachesUpper = firstIndex + BigInt(leafHashes.length) === size || orders.some(({ upper }) => upper >= 0);
  check(reachesLower && reachesUpper, `the ${name} do not enclose the request`);
}

const compareValues = (left, right) => (left < right ? -1 : Number(left > right));

/** Returns the entries of a section that are in `range`. `tree` is undefined if the section is absent. */
function verifyBlocks(tree, { first_block: firstBlock = 0n, blocks = [], block_path: path }, sharedLengthFactor, { lower, upper }) {
  if (!tree?.size) {
    check(firstBlock === 0n && blocks.length === 0 && !path, 'an empty section has blocks');
    return [];
  }
  const entries = blocks.flatMap((block) => decodeEntries(block, sharedLengthFactor));
  const orders = entries.map(({ key }) => ({ lower: compareValues(key, lower), upper: compareValues(key, upper) }));
  verifyEnclosure('blocks', tree, blocks.map((block) => hashLeaf(decodeHex(block))), firstBlock, path, orders);
  return entries.filter(({ key }) => lower <= key && key < upper);
}

/** Returns those of `sections`, which must be adjacent in `run`, that belong to the primary index and have a kind up to `lastKind`. */
function verifySections(run, type, sections = [], firstIndex, path, tableId, lastKind) {
  if (run.section_count === 0n) {
    check(firstIndex === 0n && sections.length === 0 && !path, 'an empty run has sections');
    return [];
  }
  const compareWithKind = ({ table, index, kind = CURRENT_KIND }, other) => compareValues(table, tableId) || compareValues(index, 0n) || compareValues(kind, other);
  const orders = sections.map((section) => ({ lower: compareWithKind(section, CURRENT_KIND), upper: compareWithKind(section, lastKind) }));
  verifyEnclosure('sections', { size: run.section_count, root: run.section_root }, sections.map((section) => hashLeaf(type.encode(section))), firstIndex, path, orders);
  return sections.filter((_, index) => orders[index].lower >= 0 && orders[index].upper <= 0);
}

/** Returns the shortest prefix of `runs` that reaches `height`, or else all of them. */
function selectRuns(runs, height) {
  return runs.slice(0, runs.findIndex((run) => run.last_height >= height) + 1 || runs.length);
}

/** Verifies `keyIndex`, and returns the distinct candidate keys of `range` in ascending order. */
export function verifyCandidateKeys(keyIndexRoot, keyIndex, tableId, { from, to }, height) {
  const { base_runs: baseRuns = [], runs, base_run_proofs: baseRunProofs = [], run_proofs: runProofs } = keyIndex;
  const encodedRuns = defineList(Run).encode(runs);
  checkEqual('key_index_root', keyIndexRoot, baseRuns.length > 0
    ? computeHash(Domain.keyIndexWithBases, defineList(BaseRun).encode(baseRuns), encodedRuns)
    : computeHash(Domain.keyIndex, encodedRuns));
  const range = { lower: from, upper: `${to}ff` };
  const neededBaseRuns = selectRuns(baseRuns, height);
  const neededRuns = neededBaseRuns.at(-1)?.last_height >= height ? [] : selectRuns(runs, height);
  check([...neededBaseRuns, ...neededRuns].at(-1)?.last_height >= height, `the runs do not reach height=${height}`);
  checkEqual('number of base_run_proofs', neededBaseRuns.length, baseRunProofs.length);
  checkEqual('number of run_proofs', neededRuns.length, runProofs.length);

  const baseEntries = baseRunProofs.flatMap(({ sections, first_section: firstSection, section_path: path, ranges = [] }, index) => {
    const selected = verifySections(baseRuns[index], BaseSection, sections, firstSection, path, tableId, REMOVED_KIND);
    checkEqual('number of ranges', selected.length, ranges.length);
    return selected.flatMap((section, ordinal) => verifyBlocks({ size: section.leaf_count, root: section.leaf_root }, ranges[ordinal], 4n, range));
  });
  const entries = runProofs.flatMap((runProof, index) => {
    const { leaves, first_index: firstIndex, path } = runProof.section;
    const [section] = verifySections(runs[index], Section, leaves, firstIndex, path, tableId, CURRENT_KIND);
    return verifyBlocks(section && { size: section.block_count, root: section.block_root }, runProof, 1n, range).filter(({ number }) => number <= height);
  });
  return [...new Set([...baseEntries, ...entries].map(({ key }) => key))].sort();
}
