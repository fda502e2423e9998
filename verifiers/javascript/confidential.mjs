// Cells and disclosures, as in docs/reference/confidential-format.md.
import { createDecipheriv, createHash, createHmac } from 'node:crypto';
import { concatenate, decodeHex, Reader, uvarint } from './encoding.mjs';
import { check, checkEqual, VerificationError } from './errors.mjs';
import { readField } from './table.mjs';
import { fitsColumn } from './value-validation.mjs';

const INFO_PREFIX = Buffer.from('c2sp.org/chunked-encryption@v1+AEAD_AES_128_GCM\0');
const [KEY_BYTES, NONCE_BYTES, SALT_BYTES, COMMITMENT_BYTES, TAG_BYTES, CHUNK_BYTES] = [16, 12, 24, 32, 16, 16384];

function decodeCell(encoded) {
  const reader = new Reader(encoded);
  const [position, index, author, lastColumn, length] = Array.from({ length: 5 }, () => reader.readUvarint());
  return { position, index, author, lastColumn, length, hash: reader.readFixed(32).toString('hex') };
}

/** Returns the plaintext of a Cobblestone-128 message, or undefined if a chunk is not authentic. A wrong key is an error. */
function decryptPayload(key, context, payload) {
  const headerBytes = SALT_BYTES + COMMITMENT_BYTES;
  const derived = createHmac('sha512', key).update(concatenate(INFO_PREFIX, payload.subarray(0, SALT_BYTES), context, Buffer.of(1))).digest();
  const commitment = derived.subarray(KEY_BYTES + NONCE_BYTES, KEY_BYTES + NONCE_BYTES + COMMITMENT_BYTES);
  check(commitment.equals(payload.subarray(SALT_BYTES, headerBytes)), 'a disclosure has a wrong key');
  const parts = [];
  for (let offset = headerBytes; offset <= payload.length; offset += CHUNK_BYTES + TAG_BYTES) {
    const chunk = payload.subarray(offset, offset + CHUNK_BYTES + TAG_BYTES);
    if (chunk.length < TAG_BYTES) return undefined;
    const nonce = Buffer.from(derived.subarray(KEY_BYTES, KEY_BYTES + NONCE_BYTES));
    nonce.writeBigUInt64BE(nonce.readBigUInt64BE(4) ^ BigInt(parts.length), 4);
    const decipher = createDecipheriv('aes-128-gcm', derived.subarray(0, KEY_BYTES), nonce).setAuthTag(chunk.subarray(-TAG_BYTES));
    try {
      parts.push(concatenate(decipher.update(chunk.subarray(0, -TAG_BYTES)), decipher.final()));
    } catch {
      return undefined;
    }
  }
  return Buffer.concat(parts);
}

/** Returns the payloads of the rule's `columns` by column ID, or undefined if the plaintext is invalid. */
export function decodePlaintext(plaintext, columns, lastColumn) {
  const reader = new Reader(plaintext);
  const entries = new Map();
  try {
    let previousId = 0n;
    reader.readList(() => {
      const id = reader.readUvarint();
      const { id: tag, wireType, payload } = readField(reader);
      const value = { kind: Number(tag % 16n), scale: Number(tag / 16n), wireType, payload };
      check(id > previousId && id <= lastColumn && fitsColumn(value), 'the plaintext is malformed');
      entries.set(id, value);
      previousId = id;
    });
  } catch (error) {
    if (error instanceof VerificationError) return undefined;
    throw error;
  }
  const hasValidValue = (column) => (entries.has(column.id) ? fitsColumn(entries.get(column.id), column) : column.isNullable || column.fillValue !== null);
  const isValid = reader.remaining.every((byte) => byte === 0) && columns.every(hasValidValue);
  if (!isValid) return undefined;
  const values = new Map(columns.map(({ id, fillValue }) => [id, entries.has(id) ? entries.get(id).payload : fillValue]));
  return Object.assign(values, { hasDroppedColumn: [...entries.keys()].some((id) => !values.has(id)) });
}

/** Returns the payloads of `columns` by column ID, or undefined if the writer attached no valid values. */
function openCell(networkId, cell, columns, disclosure) {
  const [key, payload] = [decodeHex(disclosure.payload_key), decodeHex(disclosure.payload)];
  checkEqual('length of a payload key', KEY_BYTES, key.length);
  checkEqual('length of a disclosed payload', cell.length, BigInt(payload.length));
  checkEqual('hash of a disclosed payload', cell.hash, createHash('sha256').update(payload).digest('hex'));
  const plaintext = decryptPayload(key, concatenate(decodeHex(networkId), uvarint.encode(cell.author)), payload);
  return plaintext && decodePlaintext(plaintext, columns, cell.lastColumn);
}

/** Puts the disclosed values into `rows`, which are the fields of each row. Returns the texts of the other confidential values, by row. */
export function openRows(networkId, schema, rows, disclosures) {
  disclosures.slice(1).forEach(({ position, index }, offset) => {
    const previous = disclosures[offset];
    check(previous.position < position || (previous.position === position && previous.index < index), 'the disclosures are repeated or out of order');
  });
  const counts = { disclosed: 0, undisclosed: 0, invalid: 0 };
  const sealedTextsByRow = rows.map((fields) => {
    const sealedTexts = new Map();
    for (const rule of schema.confidentialRules.filter(({ cellColumnId }) => fields.get(cellColumnId))) {
      const cell = decodeCell(fields.get(rule.cellColumnId));
      const disclosure = disclosures.find(({ position, index }) => position === cell.position && index === cell.index);
      const opened = disclosure && openCell(networkId, cell, schema.columns.filter(({ id }) => rule.columnIds.includes(id)), disclosure);
      for (const id of rule.columnIds) {
        if (opened) fields.set(id, opened.get(id));
        else sealedTexts.set(id, `<confidential ${cell.position}.${cell.index}>`);
      }
      if (disclosure) counts[opened ? 'disclosed' : 'invalid']++;
      else counts.undisclosed++;
      if (opened?.hasDroppedColumn) counts.with_dropped_columns = (counts.with_dropped_columns ?? 0) + 1;
    }
    return sealedTexts;
  });
  check(counts.disclosed + counts.invalid === disclosures.length, 'a disclosure belongs to no row of the document');
  return { sealedTextsByRow, payloadCounts: Object.values(counts).some((count) => count > 0) ? counts : undefined };
}
