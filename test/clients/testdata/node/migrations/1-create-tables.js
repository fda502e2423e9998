module.exports = {
  async up(schema, types) {
    const common = {
      id: { type: types.INTEGER, primaryKey: true, autoIncrement: true },
      createdAt: { type: types.DATE, allowNull: false },
      updatedAt: { type: types.DATE, allowNull: false },
    };
    await schema.createTable('Suppliers', { ...common, title: { type: types.STRING(20), allowNull: false, unique: true }, fax: types.STRING });
    await schema.createTable('Offers', {
      ...common,
      SupplierId: { type: types.INTEGER, references: { model: 'Suppliers', key: 'id' }, onDelete: 'CASCADE', onUpdate: 'CASCADE' },
      price: { type: types.DECIMAL(12, 2), allowNull: false },
      quantity: { type: types.INTEGER, defaultValue: 0 },
      terms: types.JSON,
    });
    await schema.bulkInsert('Suppliers', [{ title: 'existing', createdAt: new Date(), updatedAt: new Date() }]);
  },
  async down(schema) {
    await schema.dropTable('Offers');
    await schema.dropTable('Suppliers');
  },
};
