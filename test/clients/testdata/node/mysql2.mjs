import assert from 'node:assert/strict';
import mysql from 'mysql2/promise';
import config from './config.js';

const { host, port, username: user, password, database } = config;
const pool = mysql.createPool({ host, port, user, password, database, timezone: 'Z', connectionLimit: 4 });

await pool.query(`CREATE TABLE items (id BIGINT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, price DECIMAL(21,4),
  quantity INT, created DATETIME(3), payload BLOB, document JSON)`);

// query uses the text protocol, and execute a prepared statement.
for (const method of ['query', 'execute']) {
  const expected = {
    name: `${method} '🌳`, price: '12345678901234567.0001', quantity: 0,
    created: new Date('2027-01-08T12:00:00.123Z'), payload: Buffer.from([0, 255, 39]), document: { tags: ['é', 1] },
  };
  const values = Object.values({ ...expected, document: JSON.stringify(expected.document) });
  const [{ insertId }] = await pool[method]('INSERT INTO items VALUES (NULL, ?, ?, ?, ?, ?, ?)', values);
  const [rows, fields] = await pool[method]('SELECT * FROM items WHERE id = ? LIMIT ?', [insertId, 1]);
  assert.deepEqual(rows, [{ id: insertId, ...expected }]);
  assert.match(fields[0].schema, /@\d+$/);

  const [update] = await pool[method]('UPDATE items SET price = price + ? WHERE id = ?', ['0.0001', insertId]);
  assert.deepEqual([update.affectedRows, update.changedRows], [1, 1]);
  const [unchanged] = await pool[method]('UPDATE items SET price = ? WHERE id = ?', ['12345678901234567.0002', insertId]);
  assert.deepEqual([unchanged.affectedRows, unchanged.changedRows], [1, 0]);
  await assert.rejects(pool[method]('INSERT INTO items (name) VALUES (?)', [expected.name]), { code: 'ER_DUP_ENTRY' });
}

await Promise.all(Array.from({ length: 40 }, () => pool.execute('UPDATE items SET quantity = quantity + ? WHERE id = ?', [1, 1])));
assert.deepEqual((await pool.query('SELECT quantity FROM items WHERE id = 1'))[0], [{ quantity: 40 }]);

const connection = await pool.getConnection();
const readReceipt = async () => (await connection.query('SELECT LAST_RECEIPT() AS receipt'))[0][0].receipt;
await connection.beginTransaction();
await connection.query('INSERT INTO items (name, quantity) VALUES ?', [[['a', 1], ['b', 2]]]);
await connection.commit();
console.log(await readReceipt());
await connection.changeUser({ user, password, database });
assert.equal(await readReceipt(), null);
await pool.end();
