import { check, UnsupportedError, VerificationError } from './errors.mjs';

const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\]]|[^\s"{}[\],:]+/g;
const MAX_DEPTH = 32;

/** Returns the encoding that the byte order mark of `bytes` names, or UTF-8. */
function detectEncoding([first, second, third]) {
  if (first === 0xff && second === 0xfe && third !== 0) return 'utf-16le';
  if (first === 0xfe && second === 0xff) return 'utf-16be';
  if ([first, second, third].includes(0)) throw new UnsupportedError('the file seems to be in UTF-16 or UTF-32; save it as UTF-8');
  return 'utf-8';
}

/**
 * Parses JSON and returns every number as a BigInt. Unlike JSON.parse, it rejects duplicate members, null and
 * numbers that are not plain integers. Objects have no prototype.
 */
export function parseStrictJson(bytes) {
  const decoder = new TextDecoder(detectEncoding(bytes), { fatal: true });
  let text;
  try {
    text = decoder.decode(bytes);
    JSON.parse(text); // Validates the grammar, so the tokenizer can skip commas and colons.
  } catch (error) {
    if (text?.startsWith('<')) throw new UnsupportedError('an HTML dispute bundle is not supported; use vinterdb-verify');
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
