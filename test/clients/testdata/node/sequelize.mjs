import assert from 'node:assert/strict';
import { DataTypes, ForeignKeyConstraintError, Op, Sequelize, UniqueConstraintError } from 'sequelize';
import config from './config.js';

const sequelize = new Sequelize(config);
const Supplier = sequelize.define('Supplier', { name: { type: DataTypes.STRING, unique: true }, isActive: DataTypes.BOOLEAN });
const Offer = sequelize.define('Offer', {
  price: DataTypes.DECIMAL(12, 2), quantity: DataTypes.INTEGER, terms: DataTypes.JSON, status: DataTypes.ENUM('open', 'closed'),
  reference: { type: DataTypes.UUID, defaultValue: DataTypes.UUIDV4 },
});
Supplier.hasMany(Offer);
Offer.belongsTo(Supplier);

const [existing, isCreated] = await Supplier.findOrCreate({ where: { name: 'EXISTING' } });
assert.deepEqual([existing.id, existing.name, existing.isActive, isCreated], [1, 'existing', true, false]);

const supplier = await Supplier.create({ name: 'Åkerö', Offers: [{ price: '10.50', terms: { days: 30 } }] }, { include: Offer });
const created = await Offer.bulkCreate([20, 30].map((price) => ({ price, SupplierId: supplier.id })));
assert.deepEqual(created.map((offer) => offer.id), [2, 3]);

const page = await Supplier.findAndCountAll({
  include: { model: Offer, where: { price: { [Op.lt]: 25 } } }, order: [['name'], [Offer, 'price', 'DESC']], limit: 5, distinct: true,
});
assert.deepEqual([page.count, page.rows[0].Offers.map((offer) => offer.price)], [1, ['20.00', '10.50']]);
assert.equal(await Offer.sum('price'), 60.5);
assert.deepEqual((await Offer.findOne({ where: { 'terms.days': 30 } })).terms, { days: 30 });

await assert.rejects(Supplier.create({ name: 'existing' }), (error) => error instanceof UniqueConstraintError && error.errors[0].value === 'existing');
await assert.rejects(Offer.create({ price: 1, SupplierId: 999 }), ForeignKeyConstraintError);
await assert.rejects(Offer.create({ price: -1 }), /positive_price/);

await Promise.all(Array.from({ length: 10 }, () => Offer.increment('quantity', { where: { id: 1 } })));
await assert.rejects(sequelize.transaction(async (transaction) => {
  await Offer.destroy({ where: {}, transaction });
  throw new Error('roll back');
}), /roll back/);
await sequelize.transaction(async (transaction) => {
  const offer = await Offer.findByPk(1, { transaction, lock: true });
  await offer.update({ quantity: offer.quantity * 2, status: 'closed' }, { transaction });
});
await Offer.upsert({ id: 1, price: '11.00' });
assert.deepEqual(await Offer.findByPk(1, { attributes: ['price', 'quantity', 'status'], raw: true }), { price: '11.00', quantity: 20, status: 'closed' });

// sync reads the existing definition from the server and alters the table to match the model.
const Note = sequelize.define('Note', { text: DataTypes.TEXT }, { paranoid: true, indexes: [{ fields: ['createdAt'] }] });
Note.belongsTo(Offer);
await Note.sync();
await Note.create({ text: 'kept', OfferId: 1 });
await Note.sync({ alter: true });
await supplier.destroy();
assert.equal(await Offer.count(), 0);
assert.deepEqual(await Note.findAll({ attributes: ['text', 'OfferId'], raw: true }), [{ text: 'kept', OfferId: null }]);
await Note.drop();

await sequelize.transaction(async (transaction) => {
  await Supplier.create({ name: 'with a receipt' }, { transaction });
  // The transaction object pins the connection, so no other request can commit in between.
  await sequelize.query('COMMIT', { transaction });
  console.log((await sequelize.query('SELECT LAST_RECEIPT() AS receipt', { transaction, plain: true })).receipt);
});
await sequelize.close();
