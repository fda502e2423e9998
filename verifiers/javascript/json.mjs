import { check, VerificationError } from './errors.mjs';

const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]]|[^\s"{}[\],:]+/g;
const MAX_DEPTH = 32;

/**
 * Parses UTF-8 JSON and returns every number as a BigInt. Unlike JSON.parse, it rejects duplicate members, null and
 * numbers that are not plain integers. Objects have no prototype.
 */
export function parseStrictJson(bytes) {
  let text;
  try {
    text = new TextDecoder('utf-8', { fatal: true, ignoreBOM: true }).decode(bytes);
    JSON.parse(text); // Validates the grammar, so the tokenizer can skip commas and colons.
  } catch (error) {
    throw new VerificationError(`invalid JSON: ${error.message}`);
  }
  const tokens = text.matchAll(TOKEN);
  const readToken = () => tokens.next().value[0];

  function parseValue(token, depth) {
    check(depth <= MAX_DEPTH, `JSON nesting exceeds ${MAX_DEPTH} levels`);
    if (token === '[') {
      const array = [];
      while ((token = readToken()) !== ']') array.push(parseValue(token, depth + 1));
      return array;
    }
    if (token === '{') {
      const object = Object.create(null);
      while ((token = readToken()) !== '}') {
        const name = JSON.parse(token);
        check(!(name in object), `duplicate member ${token}`);
        object[name] = parseValue(readToken(), depth + 1);
      }
      return object;
    }
    if (/^(0|-?[1-9]\d{0,19})$/.test(token)) return BigInt(token);
    check(/^("|true|false)/.test(token), `invalid JSON value ${token}`);
    return JSON.parse(token);
  }
  return parseValue(readToken(), 0);
}
