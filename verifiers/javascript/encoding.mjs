// The primitive types of docs/reference/formats.md. A type has validate(value, path), which checks a parsed JSON value, and
// encode(value), which returns its hashed bytes. Integers are BigInt values and byte strings are hexadecimal.
import { check, checkEqual } from './errors.mjs';

export const decodeHex = (text) => Buffer.from(text, 'hex');
export const concatenate = (...parts) => Buffer.concat(parts);

function encodeUvarint(value) {
  const output = [];
  for (; value >= 128n; value >>= 7n) output.push(Number(value & 127n) | 128);
  return Buffer.of(...output, Number(value));
}

const prefixLength = (content) => concatenate(encodeUvarint(BigInt(content.length)), content);
const isInteger = (value, begin, end) => typeof value === 'bigint' && begin <= value && value < end;
const isHex = (value) => typeof value === 'string' && value.length % 2 === 0 && !/[^0-9a-f]/.test(value);
const isObject = (value) => typeof value === 'object' && !Array.isArray(value);

function defineScalar(description, isValid, encode) {
  return { validate: (value, path) => check(isValid(value), `${path}: expected ${description}`), encode };
}

export const uvarint = defineScalar('an unsigned integer', (value) => isInteger(value, 0n, 1n << 64n), encodeUvarint);
export const varint = defineScalar(
  'a signed integer',
  (value) => isInteger(value, -1n << 63n, 1n << 63n),
  (value) => encodeUvarint(value < 0n ? -2n * value - 1n : 2n * value),
);
export const bytes = defineScalar('lowercase hexadecimal', isHex, (value) => prefixLength(decodeHex(value)));
export const bool = defineScalar('true or false', (value) => typeof value === 'boolean', (value) => Buffer.of(Number(value)));
export const string = defineScalar(
  'a Unicode string',
  (value) => typeof value === 'string' && !/\p{Surrogate}/u.test(value),
  (value) => prefixLength(Buffer.from(value)),
);

export function defineFixedBytes(length) {
  const isValid = (value) => isHex(value) && value.length === 2 * length;
  return defineScalar(`${length} bytes in lowercase hexadecimal`, isValid, decodeHex);
}

export function defineList(elementType) {
  return {
    validate(value, path) {
      check(Array.isArray(value), `${path}: expected an array`);
      value.forEach((element, index) => elementType.validate(element, `${path}[${index}]`));
    },
    encode: (value) => Buffer.concat([encodeUvarint(BigInt(value.length)), ...value.map(elementType.encode)]),
  };
}

/** Defines a member that JSON omits when it is empty or zero. An omitted member is encoded as `emptyValue`. */
export function defineOptional(type, emptyValue) {
  return {
    validate(value, path) {
      if (value === undefined) return;
      type.validate(value, path);
      check(value !== 0n && value.length !== 0, `${path}: an empty member must be omitted`);
    },
    encode: (value) => type.encode(value ?? emptyValue),
  };
}

/** Defines an object with exactly the members of `fields`, which are in encoding order. */
export function defineStructure(fields) {
  return {
    fields,
    validate(value, path) {
      check(isObject(value), `${path}: expected an object`);
      for (const name in value) check(Object.hasOwn(fields, name), `${path}: unknown member ${JSON.stringify(name)}`);
      for (const name in fields) fields[name].validate(value[name], `${path}.${name}`);
    },
    encode: (value) => Buffer.concat(Object.entries(fields).map(([name, type]) => type.encode(value[name]))),
  };
}

/** Defines an object with one member of `variants`, which are in the order of their tag bytes from 1. */
export function defineUnion(variants, explicitTags = {}) {
  const names = Object.keys(variants);
  return {
    validate(value, path) {
      check(isObject(value) && Object.keys(value).length === 1, `${path}: expected an object with one member`);
      const [name] = Object.keys(value);
      check(names.includes(name), `${path}: unknown member ${JSON.stringify(name)}`);
      variants[name].validate(value[name], `${path}.${name}`);
    },
    encode(value) {
      const [name] = Object.keys(value);
      return concatenate(Buffer.of(explicitTags[name] ?? names.indexOf(name) + 1), variants[name].encode(value[name]));
    },
  };
}

/** Decodes primitives from the start of a Buffer. */
export class Reader {
  constructor(buffer) {
    this.remaining = buffer;
  }

  readFixed(length) {
    check(length <= this.remaining.length, `expected ${length} more bytes, actual ${this.remaining.length}`);
    const content = this.remaining.subarray(0, Number(length));
    this.remaining = this.remaining.subarray(Number(length));
    return content;
  }

  readByte() {
    return this.readFixed(1)[0];
  }

  readUvarint() {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.readByte();
      check((byte !== 0 || shift === 0n) && (shift < 63n || byte === 1), 'uvarint is padded or exceeds 64 bits');
      value |= BigInt(byte & 127) << shift;
      if (byte < 128) return value;
    }
  }

  readVarint() {
    const zigzag = this.readUvarint();
    return (zigzag >> 1n) ^ -(zigzag & 1n);
  }

  readBytes() {
    return this.readFixed(this.readUvarint());
  }

  readString() {
    return this.readBytes().toString();
  }

  readList(readElement) {
    const elements = [];
    for (let count = this.readUvarint(); count > 0n; count--) elements.push(readElement(this));
    return elements;
  }

  checkEnd(name) {
    checkEqual(`trailing bytes of ${name}`, 0, this.remaining.length);
  }
}
